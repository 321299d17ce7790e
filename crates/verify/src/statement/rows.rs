//! The rows that a statement's certificates stand for.

use super::cells::{number, text};
use super::requests::{self, action_of, actions_in, ends_orders};
use super::{AssetStatement, Statement};
use crate::{AccountCommit, OwnTrade, Proven, Signed, request_in, saved::to_text};
use harbourline_types::{
    Account, Action, ActionId, Atoms, CloseCause, Closed, Completed, Escrowed, FillId, FillStage,
    Filled, Genesis, GroupId, Limit, Record, RecordRef, Scale,
};
use hashbrown::{HashMap, HashSet};

pub const COLUMNS: [&str; 18] = [
    "time",
    "asset",
    "sequence",
    "entry",
    "amount",
    "free",
    "escrowed",
    "market",
    "side",
    "size",
    "price",
    "order",
    "account",
    "note",
    "trade",
    "signed_by",
    "client_id",
    "certificate",
];
pub const NOTE: usize = 13;
/// The columns that the first release lacked.
pub const ADDED: std::ops::Range<usize> = 14..17;

/// The rules that a statement's rows are made by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// The first release's: no [`ADDED`] columns, and no row for an order's completion.
    First,
    /// That of formats 2 and 3, whose closing rows name no fill in doubt.
    Second,
    /// It has rows of requests and of the switch only if the closing read's tag says so.
    Third,
    Current,
}

/// Starts the note of a closing row that leaves fills out.
pub const IN_DOUBT: &str = "leaves out fills in doubt:";

/// Starts a certificate's cell. It keeps the cell from being read as a formula.
pub const CERTIFICATE: &str = "cert:";
/// Starts a voucher's cell. Those come last, with the other columns empty.
pub const VOUCHER: &str = "voucher:";
/// Starts a cell that goes on from the one above.
pub const CONTINUED: &str = "more:";
/// A spreadsheet's cell holds 32,767 characters.
const CELL_CHARS: usize = 30_000;

#[derive(Clone, Default)]
pub struct Row {
    time: String,
    asset: String,
    sequence: String,
    entry: String,
    /// What the entry adds to free plus escrowed.
    amount: String,
    free: String,
    escrowed: String,
    market: String,
    side: String,
    size: String,
    price: String,
    order: String,
    account: String,
    note: String,
    trade: String,
    signed_by: String,
    client_id: String,
    certificate: String,
}

impl Row {
    pub fn cells(&self) -> [&str; COLUMNS.len()] {
        [
            &self.time,
            &self.asset,
            &self.sequence,
            &self.entry,
            &self.amount,
            &self.free,
            &self.escrowed,
            &self.market,
            &self.side,
            &self.size,
            &self.price,
            &self.order,
            &self.account,
            &self.note,
            &self.trade,
            &self.signed_by,
            &self.client_id,
            &self.certificate,
        ]
    }
}

pub fn of<'a>(
    genesis: &'a Genesis,
    statement: &'a Statement,
    layout: Layout,
) -> impl Iterator<Item = Row> + 'a {
    statement.assets.iter().flat_map(move |part| {
        let scale = genesis[part.asset].scale();
        let (group, account, claiming) = (part.asset, statement.account, HashMap::new());
        let closing_id = statement.closing_read(part).and_then(|(_, read)| read.subject());
        let records = part.commits.iter().flat_map(AccountCommit::records);
        let shown = (layout == Layout::Current || closing_id.is_some_and(requests::are_listed))
            .then(|| records.filter_map(|(_, record)| action_of(record)).collect());
        let named = HashMap::new();
        let mut sheet = Sheet { genesis, group, account, scale, layout, claiming, named, shown };
        let closing = sheet.closing(statement, part);
        let earlier = Vec::from_iter(part.earlier.iter().flat_map(|it| sheet.earlier(it)));
        let commits = part.commits.iter().flat_map(move |commit| sheet.commit(commit));
        earlier.into_iter().chain(commits).chain(closing)
    })
}

pub fn of_vouchers(vouchers: &[std::sync::Arc<Proven>]) -> impl Iterator<Item = Row> {
    vouchers.iter().flat_map(|it| carrying(Row::default(), VOUCHER, &to_text(it.extract())))
}

/// `row` with an encoded extract in its last cell, and more rows if that needs more cells.
fn carrying(row: Row, prefix: &str, extract: &str) -> Vec<Row> {
    let rows = std::iter::once(row).chain(std::iter::repeat_with(Row::default));
    pieces(prefix, extract).zip(rows).map(|(certificate, row)| Row { certificate, ..row }).collect()
}

/// The cells that hold an encoded extract.
pub fn pieces(prefix: &str, extract: &str) -> impl Iterator<Item = String> {
    let prefixes = std::iter::once(prefix).chain(std::iter::repeat(CONTINUED));
    let pieces = extract.as_bytes().chunks(CELL_CHARS).map(String::from_utf8_lossy);
    prefixes.zip(pieces).map(|(prefix, piece)| format!("{prefix}{piece}"))
}

/// The first of some `fills`, so that a cell can hold them.
fn listed(fills: impl Iterator<Item = FillId>) -> String {
    const MOST: usize = 100;
    let fills = std::collections::BTreeSet::from_iter(fills);
    let first = Vec::from_iter(fills.iter().take(MOST).map(ToString::to_string)).join(" ");
    match fills.len() {
        0 => "none".to_owned(),
        1..=MOST => first,
        all => format!("{first} and {} more", all - MOST),
    }
}

/// Makes the rows of one asset.
struct Sheet<'a> {
    genesis: &'a Genesis,
    group: GroupId,
    account: Account,
    scale: Scale,
    layout: Layout,
    /// The signed limits of the orders that are claiming.
    claiming: HashMap<ActionId, Limit>,
    /// The actions of the requests that changes have named so far.
    named: HashMap<ActionId, Signed>,
    /// The actions that have rows of their own. `None` for a statement with no `request` rows.
    shown: Option<HashSet<ActionId>>,
}

fn signed_row(signed: Option<&Signed>, blank: &Row) -> Row {
    Row {
        signed_by: signed.map(|signed| signed.key.to_string()).unwrap_or_default(),
        client_id: signed
            .and_then(|it| it.inherited.as_deref().or(it.client_id.as_ref()))
            .map(|id| text(id.as_str()))
            .unwrap_or_default(),
        ..blank.clone()
    }
}

impl Sheet<'_> {
    fn blank(&self, proven: &Proven, sequence: u64) -> Row {
        Row {
            time: crate::time_text(proven.header().time),
            asset: text(&self.genesis[self.group].symbol),
            sequence: sequence.to_string(),
            ..Row::default()
        }
    }

    /// The rows of requests from before the first commit, and then their certificate.
    fn earlier(&mut self, proven: &Proven) -> Vec<Row> {
        let blank = Row { sequence: String::new(), ..self.blank(proven, 0) };
        let ends = actions_in(proven).filter(|it| ends_orders(&it.action));
        let mut rows = Vec::from_iter(ends.filter_map(|it| self.request(&it, &blank)));
        self.named.extend(actions_in(proven).map(|it| (it.id, it)));
        let row = Row { entry: "earlier requests".into(), ..blank };
        rows.extend(carrying(row, CERTIFICATE, &to_text(proven.extract())));
        rows
    }

    /// The row of an action that ends orders, unless another row names its signer.
    fn request(&mut self, signed: &Signed, blank: &Row) -> Option<Row> {
        let (order, note) = match &signed.action {
            Action::CancelAll { .. } => (signed.id, "cancel-all".into()),
            Action::Cancel { order } => (*order, "cancel".into()),
            Action::Reduce { order, .. } => (*order, "reduce".into()),
            Action::CancelNamed { .. } => (signed.id, "cancel by client id".into()),
            Action::ReduceNamed { .. } => (signed.id, "reduce by client id".into()),
            Action::Place(order) => (order.replaces?, "replace".into()),
            Action::CancelAllAfter { after_ms: Some(_) } | Action::CancelSessionAt { .. } => {
                (signed.id, "dead man's switch".into())
            }
            _ => return None,
        };
        let (entry, order) = ("request".into(), order.to_string());
        let is_new = self.shown.as_mut()?.insert(signed.id);
        is_new.then(|| Row { entry, order, note, ..signed_row(Some(signed), blank) })
    }

    fn commit(&mut self, commit: &AccountCommit) -> Vec<Row> {
        let AccountCommit { change, proven } = commit;
        let (blank, account) = (self.blank(proven, change.sequence), self.account);
        let has_requests = self.layout != Layout::First;
        let is_request = |record: &Record| {
            has_requests && request_in(record).is_some_and(|r| r.request.owner == account)
        };
        let (mut rows, mut signed) = (Vec::new(), HashMap::new());
        let mut named = std::mem::take(&mut self.named);
        named.extend(commit.named_actions().filter(|_| has_requests).map(|it| (it.id, it)));
        let has_fired = commit.records().any(|(_, record)| {
            matches!(record, Record::Closed(Closed { cause: CloseCause::DeadMansSwitch, .. }))
        });
        for (at, record) in proven.records() {
            if is_request(record) {
                for action in Signed::all_in(record) {
                    if ends_orders(&action.action) || has_fired && !action.action.is_bar() {
                        rows.extend(self.request(&action, &blank));
                    }
                    signed.entry(action.id).or_insert(action);
                }
            } else if proven.concerns(*at, record, &account) {
                let id = action_of(record);
                let action = id.and_then(|id| signed.get(&id).or(named.get(&id)));
                rows.extend(self.entries(record, action, &blank));
            }
        }
        self.named = named;
        let row = Row { entry: "balance".into(), ..blank };
        let is_own =
            |at, record: &Record| proven.concerns(at, record, &account) || is_request(record);
        rows.extend(self.certified(row, (change.free, change.escrowed), proven, is_own));
        rows
    }

    fn closing(&self, statement: &Statement, part: &AssetStatement) -> Vec<Row> {
        let (balance, proven) = (part.closing.value, &part.closing.proof);
        let mut note = match part.omitted() {
            0 => "complete".to_owned(),
            omitted => format!("complete after sequence {omitted}"),
        };
        let in_doubt: Vec<_> = statement.in_doubt(part).iter().map(ToString::to_string).collect();
        if !in_doubt.is_empty() && matches!(self.layout, Layout::Third | Layout::Current) {
            note = format!("{IN_DOUBT} {}; otherwise {note}", in_doubt.join(" "));
        }
        let row = Row { entry: "closing".into(), note, ..self.blank(proven, balance.sequence) };
        let read = statement.closing_read(part);
        let is_read = |at, _: &Record| read.is_some_and(|read| read.0 == at);
        self.certified(row, (balance.free, balance.escrowed), proven, is_read)
    }

    /// A balance's row with its certificate.
    fn certified(
        &self,
        mut row: Row,
        (free, escrowed): (Atoms, Atoms),
        proven: &Proven,
        keep: impl Fn(RecordRef, &Record) -> bool,
    ) -> Vec<Row> {
        [row.free, row.escrowed] = [free, escrowed].map(|atoms| number(self.scale.format(atoms)));
        row.account = self.account.to_string();
        let certificate = proven.cut(keep).map(|extract| to_text(&extract)).unwrap_or_default();
        carrying(row, CERTIFICATE, &certificate)
    }

    fn amount(&self, atoms: Atoms, is_credit: bool) -> String {
        number(format!("{}{}", if is_credit { "" } else { "-" }, self.scale.format(atoms)))
    }

    fn with_limit(&self, row: Row, limit: &Limit) -> Row {
        let Some(market) = self.genesis.market(limit.market) else { return row };
        let scales = self.genesis.scales(market);
        Row {
            market: text(&self.genesis.market_name(limit.market).unwrap_or_default()),
            side: limit.side.to_string(),
            size: number(scales.size.format(limit.lots)),
            price: number(scales.price.format(limit.price)),
            ..row
        }
    }

    /// The rows of an escrow receipt: one for each leg that this asset pays for.
    fn order(&mut self, receipt: &Escrowed, signed: Option<&Signed>, row: Row) -> Vec<Row> {
        let mut limits = match (receipt.offer, signed.map(|signed| &signed.action)) {
            (Some(limit), _) | (_, Some(&Action::Take { limit, .. })) => vec![limit],
            (_, Some(Action::Place(order))) => vec![order.limit],
            (_, Some(Action::Sweep { legs, .. })) => legs.iter().map(|leg| leg.limit).collect(),
            _ => return vec![row],
        };
        if let ([limit], true) = (&limits[..], receipt.claiming) {
            self.claiming.insert(receipt.id, *limit);
        }
        let payer =
            |limit: &Limit| Some(self.genesis.market(limit.market)?.paying_group(limit.side));
        limits.retain(|limit| payer(limit) == Some(self.group));
        let mut rows: Vec<_> =
            limits.iter().map(|limit| self.with_limit(row.clone(), limit)).collect();
        rows.iter_mut().skip(1).for_each(|leg| leg.note = "another leg".into());
        rows
    }

    /// The row that closes an order which is over as soon as it has arrived. Its size is what
    /// filled.
    fn completion(&mut self, done: &Completed, row: Row) -> Option<Row> {
        let limit = self.claiming.remove(&done.id);
        let mut note = if done.filled == 0 { "nothing filled" } else { "completed" }.to_owned();
        note.extend(done.reason.map(|reason| format!("; {}", Completed::explain(reason))));
        let row = Some(Row { note, ..row }).filter(|_| done.resting == 0)?;
        Some(match limit {
            Some(limit) => Row {
                price: String::new(),
                ..self.with_limit(row, &Limit { lots: done.filled, ..limit })
            },
            None => row,
        })
    }

    /// `signed` is the action that the record is about, if that is at hand.
    fn entries(&mut self, record: &Record, signed: Option<&Signed>, blank: &Row) -> Vec<Row> {
        let about = |entry: &str, order: &ActionId, note: String| Row {
            entry: entry.into(),
            order: order.to_string(),
            note,
            ..signed_row(signed, blank)
        };
        let payment = |row: Row, from: &Account, to: &Account, atoms: Atoms| {
            let sides = [(from, to, false), (to, from, true)].into_iter();
            let own = sides.filter(|(own, ..)| **own == self.account);
            own.map(|(_, other, is_credit)| Row {
                amount: self.amount(atoms, is_credit),
                account: other.to_string(),
                ..row.clone()
            })
            .collect()
        };
        match record {
            Record::Escrowed(receipt) => {
                let note = format!("locks {}", self.scale.format(receipt.amount));
                self.order(receipt, signed, about("order", &receipt.id, note))
            }
            Record::Completed(done) if self.layout != Layout::First => {
                Vec::from_iter(self.completion(done, about("closed", &done.id, String::new())))
            }
            Record::Noted { id, action, owner } => {
                let of_key = |entry, key: &Account| Row {
                    account: key.to_string(),
                    ..about(entry, id, String::new())
                };
                match &**action {
                    Action::GrantKey { key } => vec![of_key("key granted", key)],
                    Action::GrantRights { key, .. } if key == owner && self.shown.is_some() => {
                        vec![of_key("reserve closed", key)]
                    }
                    Action::GrantRights { key, rights } => {
                        let until = rights
                            .expires_at
                            .map(|end| format!(" until {}", crate::time_text(end)));
                        let note = rights.in_words(&self.scale) + &until.unwrap_or_default();
                        vec![Row { account: key.to_string(), ..about("key granted", id, note) }]
                    }
                    Action::GrantViewingKey { key } => vec![of_key("viewing key granted", key)],
                    Action::RevokeKey { key } if key == owner && self.layout != Layout::First => {
                        vec![of_key("passes withdrawn", key)]
                    }
                    Action::RevokeKey { key } => vec![of_key("key revoked", key)],
                    Action::CancelAllAfter { after_ms: Some(ms) } if self.shown.is_some() => {
                        vec![about("switch set", id, format!("for {ms} ms"))]
                    }
                    Action::CancelAllAfter { after_ms: None } if self.shown.is_some() => {
                        vec![about("switch set", id, "off".into())]
                    }
                    Action::CancelSessionAt { at } if self.shown.is_some() => {
                        let note = format!("for its session, until {}", crate::time_text(*at));
                        vec![about("switch set", id, note)]
                    }
                    Action::Cancel { order } => {
                        vec![about("cancel", order, "found nothing open".into())]
                    }
                    _ => Vec::new(),
                }
            }
            Record::Closed(closed) => {
                vec![about("closed", &closed.order, closed.cause.to_string())]
            }
            Record::Reduced(it) => vec![about(
                "reduced",
                &it.order,
                format!("by {} lots, to {}", it.released, it.size),
            )],
            Record::Bonded { id, amount, .. } => {
                vec![about("bond", id, format!("locks {}", self.scale.format(*amount)))]
            }
            Record::Released { order, amount, .. } => {
                self.claiming.remove(order);
                vec![about("released", order, format!("frees {}", self.scale.format(*amount)))]
            }
            Record::Stopped { by, under_way, .. } => vec![Row {
                entry: "stopped".into(),
                order: by.map(|id| id.to_string()).unwrap_or_default(),
                note: format!("fills under way: {}", listed(under_way.iter().copied())),
                ..blank.clone()
            }],
            Record::SwitchDone { finished, .. } => vec![Row {
                entry: "switch done".into(),
                note: format!("fills that traded: {}", listed(finished.iter().map(|it| it.fill))),
                ..blank.clone()
            }],
            &Record::Pooled { transfers, amount, .. } => vec![Row {
                entry: "transfer".into(),
                amount: self.amount(amount, true),
                note: format!("the sum of {transfers} small transfers"),
                ..blank.clone()
            }],
            Record::Transferred { id, from, to, amount, memo } => {
                // The word before it keeps any memo from being read as a formula, a number or a date.
                let note = memo.as_ref().map(|memo| format!("memo: {memo}")).unwrap_or_default();
                payment(about("transfer", id, note), from, to, *amount)
            }
            Record::Trickled { id, from, to, amount } => {
                payment(about("transfer", id, String::new()), from, to, *amount)
            }
            Record::FeePaid { fill, order, from, to, amount } => {
                payment(about("fee", order, format!("fill {fill}")), from, to, *amount)
            }
            Record::Filled(filled) if filled.stage != FillStage::Certified => {
                self.trades(filled, blank)
            }
            _ => Vec::new(),
        }
    }

    /// This asset's half of each of the account's trades.
    fn trades(&self, filled: &Filled, blank: &Row) -> Vec<Row> {
        let row = |trade: OwnTrade| {
            let OwnTrade { id, side, price, lots, .. } = trade;
            let pays = self.genesis.pair(id.market).paying_group(side) == self.group;
            let role = if trade.is_taker { "taker" } else { "maker" };
            let row = Row {
                time: trade.time.map_or_else(|| blank.time.clone(), crate::time_text),
                entry: "trade".into(),
                amount: self.amount(if pays { trade.paid } else { trade.received }, !pays),
                order: trade.order.to_string(),
                account: trade.counterparty.owner.to_string(),
                note: format!("{role} in fill {}", id.fill),
                trade: if self.layout != Layout::First {
                    text(&id.to_string())
                } else {
                    String::new()
                },
                ..blank.clone()
            };
            self.with_limit(row, &Limit { market: id.market, side, price, lots })
        };
        OwnTrade::all_of(self.genesis, &filled.terms, self.account).map(row).collect()
    }
}
