//! Checks a message against the FIX 4.4 data dictionary.

use crate::message::{Defect, Flaw, Message, parse_time};
use crate::tags::{BEGIN_STRING, BODY_LENGTH, CHECK_SUM, MSG_TYPE};
use hotfix_dictionary::{FixDatatype, LayoutItem, LayoutItemKind};
use std::collections::HashMap;
use std::sync::LazyLock;

pub static DICTIONARY: LazyLock<Dictionary> = LazyLock::new(Dictionary::load);

pub struct Dictionary {
    /// Each field's type, and its values if they are listed.
    fields: HashMap<u32, (FixDatatype, Vec<String>)>,
    header: Layout,
    trailer: Layout,
    bodies: HashMap<String, Layout>,
}

/// The fields of a header, a body, a trailer or one entry of a repeating group.
#[derive(Default)]
struct Layout {
    /// The field that begins each entry of a group.
    first: Option<u32>,
    required: Vec<u32>,
    /// With the layout of its entries, if the field counts a group.
    members: HashMap<u32, Option<Layout>>,
}

type Fields<'a> = &'a [(u32, String)];

impl Dictionary {
    fn load() -> Dictionary {
        let source = hotfix_dictionary::Dictionary::fix44();
        let fields = source.fields().into_iter().map(|field| {
            let values = field.enums().into_iter().flatten().map(|value| value.value().into());
            (field.tag().get(), (field.fix_datatype(), values.collect()))
        });
        let bodies = source.messages().into_iter();
        let bodies = bodies.map(|body| (body.msg_type().into(), Layout::of(body.layout())));
        let [header, trailer] = ["StandardHeader", "StandardTrailer"].map(|name| {
            Layout::of(source.component_by_name(name).expect("it is built in").items())
        });
        Dictionary { fields: fields.collect(), header, trailer, bodies: bodies.collect() }
    }

    pub fn is_data(&self, tag: u32) -> bool {
        self.fields.get(&tag).is_some_and(|field| field.0 == FixDatatype::Data)
    }

    pub fn is_in_envelope(&self, tag: u32) -> bool {
        self.header.has(tag) || self.trailer.has(tag)
    }

    pub fn check(&self, message: &Message) -> Result<(), Flaw> {
        let body = self.bodies.get(&message.kind).ok_or(Defect::UnknownType)?;
        message.fields.iter().try_for_each(|(tag, value)| self.check_value(*tag, value))?;
        let (parts, mut rest) = ([&self.header, body, &self.trailer], &message.fields[..]);
        let mut missing = None;
        for part in parts {
            missing = missing.or(part.take(&mut rest, None)?);
        }
        match rest.first() {
            Some(&(tag, _)) if parts.iter().any(|part| part.has(tag)) => {
                Err(Defect::OutOfOrder.at(tag))
            }
            Some(&(tag, _)) => Err(Defect::NotOfThisType.at(tag)),
            None => missing.map_or(Ok(()), |tag| Err(Defect::Missing.at(tag))),
        }
    }

    fn check_value(&self, tag: u32, value: &str) -> Result<(), Flaw> {
        let (kind, values) = self.fields.get(&tag).ok_or(Defect::UnknownTag.at(tag))?;
        let is_listed = |value: &str| values.iter().any(|listed| listed == value);
        let is_allowed = match kind {
            _ if values.is_empty() || tag == MSG_TYPE => true,
            FixDatatype::MultipleCharValue => value.split(' ').all(is_listed),
            _ => is_listed(value),
        };
        match () {
            _ if value.is_empty() => Err(Defect::Empty.at(tag)),
            _ if !has_format(*kind, value) => Err(Defect::WrongFormat.at(tag)),
            _ if !is_allowed => Err(Defect::OutOfRange.at(tag)),
            _ => Ok(()),
        }
    }
}

fn has_format(kind: FixDatatype, value: &str) -> bool {
    use FixDatatype::*;
    let are_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let unsigned = value.strip_prefix('-').unwrap_or(value);
    match kind {
        Int => are_digits(unsigned),
        Length | NumInGroup | SeqNum => are_digits(value),
        Float | Amt | Price | PriceOffset | Qty | Percentage => {
            are_digits(&unsigned.replacen('.', "", 1))
        }
        Char => value.len() == 1,
        Boolean => matches!(value, "Y" | "N"),
        UtcTimestamp => parse_time(value).is_some(),
        _ => true,
    }
}

impl Layout {
    fn of<'a>(items: impl Iterator<Item = LayoutItem<'a>>) -> Layout {
        let mut layout = Layout::default();
        items.for_each(|item| layout.add(&item, true));
        layout
    }

    fn add(&mut self, item: &LayoutItem, is_in_required: bool) {
        let is_required = is_in_required && item.required();
        let (field, entries) = match item.kind() {
            LayoutItemKind::Component(component) => {
                return component.items().for_each(|item| self.add(&item, is_required));
            }
            LayoutItemKind::Group(count, items) => (count, Some(Layout::of(items.into_iter()))),
            LayoutItemKind::Field(field) => (field, None),
        };
        let tag = field.tag().get();
        // Framing has taken these three off.
        if ![BEGIN_STRING, BODY_LENGTH, CHECK_SUM].contains(&tag) {
            self.first.get_or_insert(tag);
            self.required.extend(is_required.then_some(tag));
            self.members.insert(tag, entries);
        }
    }

    fn has(&self, tag: u32) -> bool {
        self.members.contains_key(&tag) || self.members.values().flatten().any(|it| it.has(tag))
    }

    /// Takes its own fields off `rest`, up to a second `delimiter`. Gives a required one that is missing.
    fn take(&self, rest: &mut Fields, delimiter: Option<u32>) -> Result<Option<u32>, Flaw> {
        let (mut seen, mut missing) = (Vec::new(), None);
        while let Some(((tag, value), later)) = rest.split_first()
            && let Some(entries) = self.members.get(tag)
        {
            match seen.contains(tag) {
                true if delimiter == Some(*tag) => break,
                true => return Err(Defect::Repeated.at(*tag)),
                false => seen.push(*tag),
            }
            *rest = later;
            let Some(entry) = entries else { continue };
            let mut count = 0;
            while rest.first().is_some_and(|next| Some(next.0) == entry.first) {
                missing = missing.or(entry.take(rest, entry.first)?);
                count += 1;
            }
            if value.parse() != Ok(count) {
                return Err(Defect::WrongCount.at(*tag));
            }
        }
        Ok(missing.or(self.required.iter().copied().find(|tag| !seen.contains(tag))))
    }
}
