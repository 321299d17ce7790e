//! Noticing that something has not arrived, and asking for it.

use harbourline_types::{Digest, Height, Micros, SEATS, codec};

use super::schedule::{Asking, RETRY};
use crate::block::EpochRound;
use crate::certify::Certifier;
use crate::context::Context;
use crate::message::{Body, FetchResponse, Purpose};
use crate::order::Order;

/// A group with work that makes no progress for this long, beyond its slot waits, has lost a message.
const STALL: Micros = 150_000;

const FIRST_PAGE: EpochRound = (0, 0);

#[derive(Default)]
pub struct Asker {
    /// Names this run in fetches.
    run: u64,
    /// Since when the group has had something to do and has done nothing.
    stalled_since: Option<Micros>,
    stalled_at: EpochRound,
    certificate_fetched_at: Micros,
    /// When it last had all that another member had, by what answers show. `None` if there was no news,
    /// or it gets blocks as they come.
    pub behind_since: Option<Micros>,
    /// Each member's answer, until the blocks in it have been worked through.
    answers: [Option<Answer>; SEATS],
}

struct Answer {
    complete: bool,
    next_page: Option<EpochRound>,
    /// How far this member had come when the answer arrived.
    before: (EpochRound, Height),
    /// Whether it held a new block of a third member, which a liar cannot make up.
    has_new_block: bool,
    asked_at: Micros,
    /// Whether the next has been asked for.
    is_followed: bool,
}

fn progress(order: &Order, certifier: &Certifier) -> (EpochRound, Height) {
    (order.position().at(), certifier.certified())
}

impl Asker {
    pub fn new(cx: &Context) -> Asker {
        Asker { run: cx.now.wall.rotate_left(24) ^ cx.now.monotonic, ..Asker::default() }
    }

    /// A link now leads to another member. Answers to earlier fetches may be its last holder's, so
    /// all are asked again, under a name which that one cannot guess.
    pub fn begin_run(&mut self, cx: &mut Context) {
        let name = Digest::of(&codec::encode(&(cx.key.seed(), self.run)));
        self.run = u64::from_le_bytes(*name.0.first_chunk().expect("a hash is longer"));
        cx.others().iter().for_each(|seat| cx.fetcher.start_over(seat));
    }

    pub fn is_run(&self, run: u64) -> bool {
        run == self.run
    }

    /// A round has been decided, or a commit certified.
    pub fn progressed(&mut self) {
        self.stalled_since = None;
    }

    /// The answers so far were of an epoch that has ended.
    pub fn forget_answers(&mut self) {
        self.answers = Default::default();
    }

    pub fn send_fetches(&self, cx: &mut Context, order: &mut Order, certifier: &Certifier) {
        cx.others().iter().for_each(|seat| order.watch_for_gap(cx, seat));
        // Nobody waits for a resting spare, and three copies of all that it lacks would keep it behind.
        let gap = if cx.fetcher.is_heavy() { order.rest_lag(cx) } else { 0 };
        let mut seats: [usize; SEATS] = std::array::from_fn(|seat| seat);
        if gap > 0 {
            seats.sort_by_key(|seat| cx.fetcher.asked_at(*seat));
        }
        let me = cx.me.index();
        for seat in seats.into_iter().filter(|seat| *seat != me) {
            if cx.fetcher.due_apart(seat, gap).is_some_and(|at| cx.is_due(at)) {
                self.ask(cx, (order, certifier), seat, u32::MAX);
            }
        }
    }

    /// Asks for as little as may be, since only the offer of a checkpoint is of use.
    pub fn ask_for_offers(&self, cx: &mut Context, order: &Order, certifier: &Certifier) {
        for seat in cx.others().iter() {
            if cx.fetcher.due(seat).is_some_and(|at| cx.is_due(at)) {
                self.ask(cx, (order, certifier), seat, 1);
            }
        }
    }

    /// Takes an answer to that which is no offer. One may be made soon.
    pub fn put_aside(
        &self,
        cx: &mut Context,
        order: &mut Order,
        from: usize,
        answer: &FetchResponse,
    ) {
        if self.is_run(answer.run) {
            answer.recovery.iter().for_each(|recovery| order.heard_early_from(from, recovery));
            cx.fetcher.answered(from, answer.number, 0, cx.now.monotonic);
            cx.fetcher.want(from, cx.now.monotonic + RETRY);
        }
    }

    /// Asks `seat` for its next answer, which then travels while the last is worked through.
    pub fn ask_ahead(&mut self, cx: &mut Context, own: (&Order, &Certifier), seat: usize) {
        self.answers[seat].iter_mut().for_each(|answer| answer.is_followed = true);
        cx.fetcher.has_more(seat, true, cx.now.monotonic);
        self.ask(cx, own, seat, u32::MAX);
    }

    fn ask(
        &self,
        cx: &mut Context,
        (order, certifier): (&Order, &Certifier),
        seat: usize,
        most_bytes: u32,
    ) {
        let asking = cx.fetcher.ask(seat, cx.now.monotonic);
        let asking = Asking { bytes: asking.bytes.min(most_bytes), ..asking };
        let (certified, page) = (certifier.given_by(seat), cx.fetcher.page(seat));
        let mut fetch = order.fetch(cx, (self.run, asking), certified, page);
        // The answer to a page passes over the certificates that execution now waits for.
        if certifier.is_full() && fetch.page.until.is_some() && asking.number.is_multiple_of(2) {
            let asking = Asking { purpose: Purpose::Certificates, ..asking };
            fetch = order.fetch(cx, (self.run, asking), certified, page);
            cx.fetcher.want(seat, cx.now.monotonic);
        }
        cx.counters.fetches_sent += 1;
        cx.send(seat, Body::Fetch(fetch));
        cx.wake_at(cx.fetcher.due(seat).unwrap_or(0));
    }

    /// Asks if this member `is_waiting` for the group, and has been for too long.
    pub fn watch_for_stall(&mut self, cx: &mut Context, order: &mut Order, is_waiting: bool) {
        if !is_waiting {
            return self.progressed();
        }
        let (now, pacing) = (cx.now.monotonic, &cx.settings.pacing);
        let paced = 4 * pacing.round_gap + pacing.wave_gap;
        let patience = STALL + 2 * order.slot_wait(cx) + paced + order.rest_lag(cx);
        if cx.is_due(*self.stalled_since.get_or_insert(now) + patience) {
            self.stalled_since = Some(now);
            cx.wake_at(now + patience);
            // In a group that is only slow, each answer repeats the blocks that are on their way.
            // So one member is asked at first, and all if that does not help.
            let at = order.position().at();
            if std::mem::replace(&mut self.stalled_at, at) == at {
                cx.fetch_from_all(now);
            } else if let Some(seat) = order.furthest(cx) {
                cx.fetcher.want(seat, now);
            }
            order.call_spare(cx);
        }
    }

    /// Rounds may go on while one certificate is missing, and all later ones wait for it.
    pub fn watch_for_certificate(
        &mut self,
        cx: &mut Context,
        order: &Order,
        certifier: &Certifier,
    ) {
        let Some(since) = certifier.waiting_since() else { return };
        let (now, pacing) = (cx.now.monotonic, &cx.settings.pacing);
        let overdue = since + pacing.round_gap + order.slot_wait(cx) * 3 / 2 + order.rest_lag(cx);
        if cx.is_due(overdue.max(self.certificate_fetched_at + STALL)) {
            self.certificate_fetched_at = now;
            cx.others()
                .iter()
                .for_each(|seat| cx.fetcher.want_for(Purpose::Certificates, seat, now));
        }
    }

    /// Returns whether to [ask ahead](Self::ask_ahead). No more than two answers wait to be worked through.
    pub fn on_response(
        &mut self,
        cx: &mut Context,
        (order, certifier): (&mut Order, &mut Certifier),
        from: usize,
        response: FetchResponse,
    ) -> bool {
        let FetchResponse {
            run,
            entries,
            endorsements,
            purpose,
            complete,
            next_page,
            recovery,
            ..
        } = response;
        let bytes = entries.iter().map(|entry| entry.len()).sum();
        certifier.receive(from, endorsements);
        if self.is_run(run) && purpose != Purpose::Certificates {
            order.answered_with_blocks(from);
        }
        let offer = &mut |height, signatures| certifier.offer(from, height, signatures);
        let has_new_block = order.receive_answer(cx, from, (entries, complete), offer);
        if !self.is_run(run) {
            return false;
        }
        let asked_at = cx.fetcher.answered(from, response.number, bytes, cx.now.monotonic);
        asked_at.into_iter().for_each(|asked_at| order.time_answer(cx, from, asked_at, bytes));
        let has_more = has_new_block && !complete && next_page.is_none();
        let may_ask = asked_at.is_some() && self.answers[from].is_none();
        let asked_at = asked_at.or(self.behind_since).unwrap_or(cx.now.monotonic);
        if purpose != Purpose::Certificates || !complete {
            recovery.into_iter().for_each(|recovery| order.heard_all_from(cx, from, *recovery));
            let before = progress(order, certifier);
            self.answers[from] = Some(Answer {
                complete,
                next_page,
                before,
                has_new_block,
                asked_at,
                is_followed: false,
            });
        } else if let Some(recovery) = recovery {
            order.heard_early_from(from, &recovery);
        }
        if has_new_block {
            self.behind_since.get_or_insert(asked_at);
        }
        has_more && may_ask && cx.fetcher.may_supply(from, cx.now.monotonic)
    }

    /// Acts on answers whose blocks have been worked through.
    pub fn weigh_answers(&mut self, cx: &mut Context, order: &mut Order, certifier: &Certifier) {
        let lives_on_answers = order.is_resting(cx) || cx.fetcher.is_catching_up(cx.now.monotonic);
        self.behind_since.take_if(|_| !lives_on_answers);
        for seat in cx.others().iter() {
            match self.answers[seat].take() {
                Some(Answer { complete: true, has_new_block, asked_at, .. }) => {
                    cx.fetcher.exhausted(seat);
                    cx.fetcher.turn_to(seat, FIRST_PAGE);
                    order.brought_up_to_date();
                    self.behind_since = has_new_block.then_some(asked_at);
                }
                None | Some(Answer { is_followed: true, .. }) => {}
                Some(Answer { next_page, before, has_new_block, .. }) => {
                    let helped = has_new_block || progress(order, certifier) != before;
                    // If it did not help, what is missing may have come to an earlier page since.
                    if let Some(page) = next_page.or((!helped).then_some(FIRST_PAGE)) {
                        cx.fetcher.turn_to(seat, page);
                    }
                    cx.fetcher.has_more(seat, helped, cx.now.monotonic);
                }
            }
        }
    }
}
