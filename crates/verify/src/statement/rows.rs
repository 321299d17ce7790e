//! The rows that a statement's certificates stand for.

use super::cells::{number, text};
use super::{AssetStatement, Statement};
use crate::{AccountCommit, Proven, saved::to_text};
use harbourline_types::{
    Account, ActionId, Atoms, FillStage, Filled, Genesis, GroupId, Limit, Record, RecordRef, Scale,
    Side,
};

pub const COLUMNS: [&str; 15] = [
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
    "certificate",
];
/// Starts a certificate's cell. It keeps the cell from being read as a formula.
pub const CERTIFICATE: &str = "cert:";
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
            &self.certificate,
        ]
    }
}

pub fn of<'a>(genesis: &'a Genesis, statement: &'a Statement) -> impl Iterator<Item = Row> + 'a {
    statement.assets.iter().flat_map(|part| {
        let scale = genesis.assets[part.asset.index()].scale();
        let sheet = Sheet { genesis, group: part.asset, account: statement.account, scale };
        let closing = sheet.closing(part);
        part.commits.iter().flat_map(move |commit| sheet.commit(commit)).chain(closing)
    })
}

/// Makes the rows of one asset.
struct Sheet<'a> {
    genesis: &'a Genesis,
    group: GroupId,
    account: Account,
    scale: Scale,
}

impl Sheet<'_> {
    fn blank(&self, proven: &Proven, sequence: u64) -> Row {
        Row {
            time: crate::time_text(proven.header().time),
            asset: text(&self.genesis.assets[self.group.index()].symbol),
            sequence: sequence.to_string(),
            ..Row::default()
        }
    }

    fn commit(&self, commit: &AccountCommit) -> Vec<Row> {
        let AccountCommit { change, proven } = commit;
        let blank = self.blank(proven, change.sequence);
        let entries = commit.records().flat_map(|(_, record)| self.entries(record, &blank));
        let mut rows: Vec<_> = entries.collect();
        let row = Row { entry: "balance".into(), ..blank };
        let is_own = |_, record: &Record| record.concerns(&self.account);
        rows.extend(self.certified(row, (change.free, change.escrowed), proven, is_own));
        rows
    }

    fn closing(&self, part: &AssetStatement) -> Vec<Row> {
        let (balance, proven) = (part.closing.value, &part.closing.proof);
        let note = match part.omitted() {
            0 => "complete".to_owned(),
            omitted => format!("complete after sequence {omitted}"),
        };
        let row = Row { entry: "closing".into(), note, ..self.blank(proven, balance.sequence) };
        let read = proven
            .records()
            .iter()
            .find(|(_, record)| super::verify::balance_in(record) == Some((self.account, balance)));
        let is_read = |at, _: &Record| read.is_some_and(|read| read.0 == at);
        self.certified(row, (balance.free, balance.escrowed), proven, is_read)
    }

    /// A balance's row with its certificate, and more rows if that needs more cells.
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
        let mut pieces = certificate.as_bytes().chunks(CELL_CHARS).map(String::from_utf8_lossy);
        row.certificate = format!("{CERTIFICATE}{}", pieces.next().unwrap_or_default());
        let more = pieces
            .map(|piece| Row { certificate: format!("{CONTINUED}{piece}"), ..Row::default() });
        [row].into_iter().chain(more).collect()
    }

    fn amount(&self, atoms: Atoms, is_credit: bool) -> String {
        number(format!("{}{}", if is_credit { "" } else { "-" }, self.scale.format(atoms)))
    }

    fn with_limit(&self, row: Row, limit: &Limit) -> Row {
        let Some(market) = self.genesis.market(limit.market) else { return row };
        let scales = self.genesis.scales(market);
        Row {
            market: text(&market.name),
            side: limit.side.to_string(),
            size: number(scales.size.format(limit.lots)),
            price: number(scales.price.format(limit.price)),
            ..row
        }
    }

    fn entries(&self, record: &Record, blank: &Row) -> Vec<Row> {
        let about = |entry: &str, order: &ActionId, note: String| Row {
            entry: entry.into(),
            order: order.to_string(),
            note,
            ..blank.clone()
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
                let row = about("order", &receipt.id, note);
                vec![receipt.offer.map_or(row.clone(), |limit| self.with_limit(row, &limit))]
            }
            Record::Closed(closed) => {
                vec![about("closed", &closed.order, closed.cause.to_string())]
            }
            Record::Released { order, amount, .. } => {
                vec![about("released", order, format!("frees {}", self.scale.format(*amount)))]
            }
            Record::Transferred { id, from, to, amount } => {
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
        let mut rows = Vec::new();
        for trade in &filled.terms.trades {
            let Some(market) = self.genesis.market(trade.market) else { continue };
            let parties = [
                (trade.claimant, trade.offer, trade.side),
                (trade.offer, trade.claimant, trade.side.opposite()),
            ];
            for (own, other, side) in
                parties.into_iter().filter(|party| party.0.owner == self.account)
            {
                let payer = if market.base == self.group { Side::Sell } else { Side::Buy };
                let atoms = market.cost(payer, trade.price, trade.lots);
                let role = if *trade.taker() == own { "taker" } else { "maker" };
                let row = Row {
                    entry: "trade".into(),
                    amount: atoms
                        .map(|atoms| self.amount(atoms, side != payer))
                        .unwrap_or_default(),
                    order: own.order.to_string(),
                    account: other.owner.to_string(),
                    note: format!("{role} in fill {}", filled.terms.fill),
                    ..blank.clone()
                };
                let limit =
                    Limit { market: trade.market, side, price: trade.price, lots: trade.lots };
                rows.push(self.with_limit(row, &limit));
            }
        }
        rows
    }
}
