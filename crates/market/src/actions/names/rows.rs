//! Client ids as the rows of an upgrade (V3).

use crate::actions::names::{Lapsing, Name, Named, Names};
use crate::rows::{OpenIdRow, Row, Term};
use harbourline_types::Fingerprint;
use harbourline_types::{ActionId, GroupId};

impl Names {
    pub fn rows(&self, group: GroupId) -> impl Iterator<Item = Row> + Send + use<> {
        let row = move |named| {
            let Named { name, key, action, text, term, bonded_until, .. } = named;
            let (name, action, id) = (name.0, action.0, key.id(group));
            Box::new(OpenIdRow { name, action, term, id, text, bonded_until })
        };
        let heir = move |named: Named| {
            let generation = named.generation;
            Row::Heir(row(named), generation)
        };
        let open =
            self.open.frozen().map(row).map(Row::OpenId).chain(self.heirs.frozen().map(heir));
        let ended = move |term| {
            move |(_, Lapsing { name, action, ended, at })| Row::EndedId {
                name: name.0,
                action: action.0,
                term,
                answer: ended.row(group),
                at,
            }
        };
        [Row::OrdersApart]
            .into_iter()
            .chain(open)
            .chain(self.lapsing.frozen().map(ended(Some(Term::Minute))))
            .chain(self.orders.frozen().map(ended(Some(Term::Day))))
            .chain(self.transfers.frozen().map(ended(Some(Term::Ever))))
            .chain(self.inherited.frozen().map(ended(None)))
            .chain([Row::IdLimits {
                known_from: self.limits.known_from,
                cut_short_at: self.limits.cut_short_at,
            }])
            .chain(self.traces.rows())
            .chain(self.ranges.rows())
    }

    /// Format 4 gave some orders the short term, so an older row does not show that it is an order's.
    pub fn finish_import(&mut self, group: GroupId, is_order: impl Fn(&ActionId) -> bool) {
        let is_misfiled = |named: &Named| {
            !self.are_rows_apart && named.term == Term::Minute && is_order(&named.key.id(group))
        };
        for named in Vec::from_iter(self.open.frozen().filter(is_misfiled)) {
            self.open.remove(&named.key);
            self.open.insert(Named { name: named.name.of_order(), ..named });
        }
    }

    /// Gives the row back unless it is one of those that [`Names::rows`] gives.
    pub fn import(&mut self, row: Row) -> Option<Row> {
        let of_order = |name: Name| if self.are_rows_apart { name } else { name.of_order() };
        match row {
            Row::OrdersApart => self.are_rows_apart = true,
            Row::OpenId(row) => {
                let OpenIdRow { name, action, term, id, text, bonded_until } = *row;
                let (name, action, key) = (Name(name), Fingerprint(action), (&id).into());
                self.open.insert(Named {
                    name: if term == Term::Day { of_order(name) } else { name },
                    alias: None,
                    key,
                    action,
                    text,
                    term,
                    bonded_until,
                    in_range: None,
                    generation: 0,
                });
            }
            Row::Heir(row, generation) => self.heirs.insert(Named::heir(
                Name(row.name),
                (&row.id).into(),
                row.text,
                generation,
            )),
            Row::EndedId { name, action, term, answer, at } => {
                let (name, action, ended) = (Name(name), Fingerprint(action), answer.into());
                let over = Lapsing { name, action, ended, at };
                // Older rows do not tell which of those with a short term were orders.
                let either = [name, of_order(name)].map(|name| Lapsing { name, ..over.clone() });
                match term {
                    Some(Term::Minute) => {
                        either.into_iter().for_each(|it| self.lapsing.put(at, it))
                    }
                    Some(Term::Day) => {
                        self.orders.put(at, Lapsing { name: of_order(name), ..over })
                    }
                    Some(Term::Ever) => {
                        if !self.are_rows_apart && self.last_old_payment(action) < Some(at) {
                            let name = Name::of_old_payment(action);
                            self.transfers.put(at, Lapsing { name, ..over.clone() });
                        }
                        self.transfers.put(at, over);
                    }
                    None => either.into_iter().for_each(|it| self.inherited.put(at, it)),
                }
            }
            Row::IdLimits { known_from, cut_short_at } => {
                (self.limits.known_from, self.limits.cut_short_at) = (known_from, cut_short_at);
            }
            Row::IdTraces(number, list) => self.traces.set_list(number, list.into()),
            other => return self.ranges.import(other),
        }
        None
    }
}
