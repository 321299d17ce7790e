//! The ways in which an insider tries to read a seal early, and then to take its place (J3).

use std::collections::VecDeque;
use std::sync::Arc;

use harbourline_types::io::Lie;
use harbourline_types::{Digest, Machine, Parts, Seat, codec};

use super::{Insider, neighbour};
use crate::Work;
use crate::block::{Entry, Head};
use crate::liars::Inside;
use crate::message::{Body, Broadcast};
use crate::order::{Round, Seats};

/// The others' parts that it remembers.
const MEMORY: usize = 32;
/// Seals that it tries with each. More would make it a slow member under load.
const TRIES: usize = 8;

#[derive(Default)]
pub struct Heard(VecDeque<(Seat, Arc<Parts>)>);

/// Spoils one of the things that a member gives for each lock.
pub fn falsify(given: &mut Parts) {
    for lock in &mut given.locks {
        match given.context.0[0] % 4 {
            0 => lock.parts.iter_mut().for_each(|part| part.0[0] ^= 1),
            1 => lock.check.0[0] ^= 1,
            piece => lock.pieces[usize::from(piece % 2)].0[0] ^= 1,
        }
    }
}

impl<M: Machine> Inside<'_, M> {
    /// Tries the seals that it cannot read with the `parts` that `author` has just given.
    pub(super) fn pry(&mut self, insider: &mut Insider, author: Seat, parts: &Arc<Parts>) {
        let heard = &mut insider.heard.0;
        heard.truncate(MEMORY);
        heard.push_front((author, parts.clone()));
        let alike = heard.iter().filter(|(_, it)| it.context == parts.context);
        let alike: Vec<_> = alike.map(|(by, parts)| (*by, &**parts)).collect();
        let read = insider.unread.iter().take(TRIES).filter_map(|(name, (seal, round, _))| {
            Some((*name, *round, self.unsealer.peek(seal, &alike)?))
        });
        for (name, round, request) in read.collect::<Vec<_>>() {
            insider.unread.remove(&name);
            self.answer_order(insider, &request);
            if insider.lie == Lie::JumpTwice {
                self.sign_again(insider, round);
            }
        }
    }

    /// Gives those from whom it has hidden its block of `round` another, with its own orders.
    fn sign_again(&mut self, insider: &Insider, round: Round) {
        let cx = &mut *self.cx;
        let Some(first) = self.order.blocks_of(round).find(|it| it.head().author == cx.me) else {
            return;
        };
        let payload: Vec<_> = insider.own.iter().flat_map(codec::encode).collect();
        let head =
            Head { work: Work::new(true), payload: Digest::of(&payload), ..first.head().clone() };
        let entries = vec![Entry::Block(head.sign(&cx.network, &cx.key).into()).encode(&payload)];
        let twin = Body::Broadcast(Broadcast { entries, ..Broadcast::default() });
        cx.liar.iter_mut().for_each(|liar| liar.hide_from(Seats::NONE));
        for to in cx.others().without(neighbour(cx.me).index()).iter() {
            cx.send(to, twin.clone());
        }
    }
}
