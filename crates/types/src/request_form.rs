//! The encodings of a [`Request`]. The first starts with the owner's key, and so with its
//! length. The others have a mark there, which is a shorter string of bytes.

use crate::{Form, PublicKey, Request};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::{SerializeStruct, Serializer};
use serde::{Deserialize, Deserializer, Serialize};

/// The fields of a covered request, with its mark.
const MOST_FIELDS: usize = 10;
/// The marks of the form that adds the stamp and extras, of the one that also cites heights, and of
/// the one that was signed together with its seal.
const STAMPED: &[u8] = &[];
const CITING: &[u8] = &[3];
const COVERED: &[u8] = &[4];
/// The marks of the fifth form, by itself and signed with its seal. It has the fields of the third.
const FIFTH: &[u8] = &[5];
const FIFTH_COVERED: &[u8] = &[6];

impl Request {
    /// `None` for the first form.
    fn mark(&self) -> Option<&'static [u8]> {
        self.stamp.map(|_| match (self.form, self.cover) {
            (Form::Fifth, None) => FIFTH,
            (Form::Fifth, Some(_)) => FIFTH_COVERED,
            (Form::Older, Some(_)) => COVERED,
            (Form::Older, None) if self.seen.is_empty() => STAMPED,
            (Form::Older, None) => CITING,
        })
    }
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mark = self.mark().filter(|_| !to.is_human_readable());
        let mut fields = to.serialize_struct("Request", MOST_FIELDS)?;
        if let Some(mark) = mark {
            fields.serialize_field("mark", mark)?;
        }
        fields.serialize_field("owner", &self.owner)?;
        fields.serialize_field("signer", &self.signer)?;
        fields.serialize_field("group", &self.group)?;
        fields.serialize_field("admit_by", &self.admit_by)?;
        fields.serialize_field("actions", &self.actions)?;
        if let Some(stamp) = &self.stamp {
            fields.serialize_field("stamp", stamp)?;
            fields.serialize_field("extras", &self.extras)?;
            if self.mark() != Some(STAMPED) {
                fields.serialize_field("seen", &self.seen)?;
            }
            if let Some(cover) = &self.cover {
                fields.serialize_field("cover", cover)?;
            }
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Request, D::Error> {
        from.deserialize_tuple(MOST_FIELDS, AnyForm)
    }
}

struct AnyForm;

pub(crate) fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a value ends early"))
}

impl<'de> Visitor<'de> for AnyForm {
    type Value = Request;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an encoded request")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Request, A::Error> {
        let first: &[u8] = next(&mut fields)?;
        let is_marked = matches!(first, STAMPED | CITING | COVERED | FIFTH | FIFTH_COVERED);
        let owner = match is_marked {
            true => next(&mut fields)?,
            false => PublicKey(first.try_into().map_err(A::Error::custom)?),
        };
        let form = if matches!(first, FIFTH | FIFTH_COVERED) { Form::Fifth } else { Form::Older };
        let (signer, group, admit_by, actions) = next(&mut fields)?;
        let mut request =
            Request { form, signer, stamp: None, ..Request::new(owner, group, admit_by, actions) };
        if is_marked {
            (request.stamp, request.extras) = (Some(next(&mut fields)?), next(&mut fields)?);
        }
        if is_marked && first != STAMPED {
            request.seen = next(&mut fields)?;
        }
        // A request has one encoding, since its signature is checked against that.
        if first == CITING && request.seen.is_empty() {
            return Err(A::Error::custom("a request of the third form cites no height"));
        }
        if matches!(first, COVERED | FIFTH_COVERED) {
            request.cover = Some(next(&mut fields)?);
        }
        Ok(request)
    }
}

#[cfg(test)]
mod tests {
    use crate::*;

    fn plain() -> Request {
        let actions = vec![(7, Action::CancelAll { market: None }); 2];
        let request = Request::new(PublicKey([9; 32]), GroupId(1), 5, actions);
        Request { form: Form::Older, stamp: None, ..request }
    }

    fn stamped(extras: Vec<(u8, Extra)>) -> Request {
        Request { stamp: Some(Stamp { time: 1, session: 2, sequence: 3 }), extras, ..plain() }
    }

    #[test]
    fn each_form_is_told_by_its_first_byte_and_decodes_to_itself() {
        let old = [&[32][..], &[9; 32], &[0, 1, 5, 2, 7, 5, 0, 7, 5, 0]].concat();
        let new = [&[0][..], &old, &[1, 2, 3, 1, 1, 0, 2, b'4', b'2']].concat();
        let named = stamped(vec![(1, Extra::ClientId(42.into()))]);
        let citing = Request { seen: Seen::from_iter([(GroupId(1), 9)]), ..named.clone() };
        let third = |seen: &[u8]| [&[1, 3], &new[1..], seen].concat();
        assert!(codec::decode::<Request>(&third(&[0])).is_err());
        assert!(!codec::decode::<Request>(&third(&[2, 1, 9, 1, 8])).unwrap().within_limits());
        let fifth = Request { form: Form::Fifth, ..named.clone() };
        let cover = Some(Cover { envelope: Tag([1; 16]), salt: Tag([2; 16]) });
        let covered = [&[1, 6], &new[1..], &[0, 16], &[1; 16], &[16], &[2; 16]].concat();
        for (request, bytes) in [
            (Request { cover, ..fifth.clone() }, covered),
            (fifth, [&[1, 5], &new[1..], &[0]].concat()),
            (citing, third(&[1, 1, 9])),
            (plain(), old),
            (named, new),
        ] {
            assert_eq!(codec::encode(&request), bytes);
            assert_eq!(codec::decode::<Request>(&bytes).unwrap(), request);
            assert!(codec::decode::<Request>(&bytes[..bytes.len() - 1]).is_err());
        }
    }

    #[test]
    fn extras_need_a_stamp_and_an_action_and_are_said_once() {
        let name = || Extra::ClientId(1.into());
        assert!(stamped(vec![(0, name()), (0, Extra::FullSize), (1, name())]).within_limits());
        assert!(!Request { stamp: None, ..stamped(vec![(0, name())]) }.within_limits());
        assert!(!stamped(vec![(2, name())]).within_limits());
        assert!(!stamped(vec![(0, name()), (0, name())]).within_limits());
        assert!(!stamped(vec![(1, name()), (0, name())]).within_limits());
    }

    #[test]
    fn a_client_id_has_1_to_64_bytes_and_a_number_of_its_own() {
        let decode = |length| codec::decode::<ClientId>(&codec::encode(&"x".repeat(length)));
        assert_eq!([0, 1, 64, 65].map(|length| decode(length).is_ok()), [false, true, true, false]);
        let number = |text: &str| text.parse::<ClientId>().unwrap().number();
        assert_eq!(number("7"), 7);
        assert_ne!(number("07"), 7);
    }
}
