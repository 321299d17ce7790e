//! `harbourline prove`, and what a proof looks like.

use super::files::{Save, conclude};
use super::options::Online;
use super::report::Report;
use super::show::{self, Names};
use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use harbourline_client::proof::{Claim, Dated, Detail, End, Finding, Kind, Question, Served};
use harbourline_client::{CheckedFile, time_text};
use harbourline_types::{Action, ActionId, Genesis, Limit, MarketId, Millis, TapeEntry, TapeTrade};
use serde_json::json;

#[derive(Subcommand)]
pub enum Prove {
    /// That every fill of an order kept to the limit that its owner signed
    Limit(About),
    /// The order of the claims on an offer, open or long gone
    Claims {
        #[command(flatten)]
        about: About,
        /// Also show where this order's claim came, even if it came too late for a place
        #[arg(long, value_name = "ORDER")]
        claimant: Option<ActionId>,
    },
    /// Which fills of an order were granted before its cancel
    Cancel(About),
}

#[derive(Args)]
pub struct About {
    /// The order's id
    order: ActionId,
    /// Name no account, as when the key may not read the order's. With --claimant it can then show
    /// only a claim that traded [limit and claims only]
    #[arg(long)]
    public: bool,
    #[command(flatten)]
    save: Save,
    #[command(flatten)]
    online: Online,
}

impl Prove {
    pub async fn run(self) -> Result<()> {
        let (kind, About { order, public, save, online }, claimant) = match self {
            Prove::Limit(about) => (Kind::Limit, about, None),
            Prove::Claims { about, claimant } => (Kind::Claims, about, claimant),
            Prove::Cancel(about) => (Kind::Cancel, about, None),
        };
        let ((client, genesis), file) = (online.connect().await?, save.prepare()?);
        let question = Question { kind, order, claimant };
        let proof = match public {
            true => client.prove_publicly(question).await,
            false => client.prove(question).await,
        };
        let proof = proof.with_context(|| format!("cannot make the proof for {order}"))?;
        conclude(CheckedFile::proof(&genesis, proof)?, file, (&online, &client)).await
    }
}

fn limit(names: &mut Names, word: &str, limit: &Limit) -> Report {
    let [market, side, size, price] = names.limit(limit);
    let text = format!("{word} {side} {size} {market} at {price}");
    Report::new(text, json!({ "market": market, "side": side, "size": size, "price": price }))
}

/// A line that starts with when something was recorded.
fn event<T>(dated: &Dated<T>, what: impl ToString) -> Report {
    let (time, record, what) = (time_text(dated.time), dated.at.to_string(), what.to_string());
    let text = format!("{what} at {time} (record {record})");
    Report::new(text, json!({ "what": what, "time": time, "record": record }))
}

/// The place, time, fill and result of a claim on an offer in `market`.
pub fn claim(names: &mut Names, market: Option<MarketId>, claim: &Dated<Claim>) -> [String; 4] {
    let result = match claim.value.result {
        Served::Queued => "queued".to_owned(),
        Served::Reserved(lots) => format!("reserved {}", names.size(market, lots)),
        Served::Refused(reason) => format!("refused: {reason}"),
        Served::Elsewhere(0) => "granted nothing".to_owned(),
        Served::Elsewhere(lots) => format!("granted {} of other offers", names.size(market, lots)),
    };
    let place = claim.value.place.map(|place| place.to_string()).unwrap_or_default();
    let fill = claim.value.fill.map(|fill| fill.to_string()).unwrap_or_default();
    [place, time_text(claim.time), fill, result]
}

fn claims(names: &mut Names, market: Option<MarketId>, claims: &[Dated<Claim>]) -> Report {
    let rows = claims.iter().map(|dated| {
        let [place, time, fill, result] = claim(names, market, dated);
        let claimant =
            Vec::from_iter(dated.value.claimants.iter().map(ActionId::to_string)).join(",");
        let traded = names.size(market, dated.value.traded);
        [place, time, fill, result, traded, claimant, dated.at.to_string()]
    });
    Report::table(["place", "time", "fill", "result", "traded", "claimant", "record"], rows)
}

fn moment(what: &str, time: Millis) -> Report {
    Report::new(format!("  {what} {}", time_text(time)), time_text(time).into())
}

/// The signed expiry, if the proof shows one. Each trade's date is then shown too (D14).
fn expiry(finding: &Finding) -> Option<Millis> {
    let Detail::Limit(signed) = &finding.detail else { return None };
    let Action::Place(order) = &signed.action else { return None };
    order.expires_at
}

fn trades(genesis: &Genesis, names: &mut Names, finding: &Finding) -> Report {
    let grants =
        if let Detail::Cancel { grants, .. } = &finding.detail { &grants[..] } else { &[] };
    let each = finding.trades.iter().enumerate().map(|(n, settled)| {
        let trade = &settled.value;
        let traded = Limit {
            market: trade.id.market,
            side: trade.side,
            price: trade.price,
            lots: trade.lots,
        };
        let mut report = limit(names, &format!("trade {}:", trade.id), &traded)
            .with("id", Report::new("", trade.id.to_string().into()));
        if let Some(atoms) = trade.fee.filter(|fee| *fee > 0) {
            let (fee, symbol) =
                names.amount(genesis.pair(traded.market).paying_group(trade.side), atoms);
            report = report.with("fee", Report::new(format!("  fee {fee} {symbol}"), fee.into()));
        } else if trade.fee.is_none() && finding.question.kind == Kind::Limit {
            report = report.with("fee", Report::new("  fee unknown", serde_json::Value::Null));
        }
        if let Some(time) = expiry(finding).and(trade.time) {
            report = report.with("dated", moment("dated", time));
        }
        if let Some(Some(pick)) = finding.picks.get(&trade.id.fill) {
            report = report.with("picked", event(pick, "picked").indented());
        }
        if let Some(grant) = grants.get(n) {
            report = report.with("granted", event(grant, "granted").indented());
        }
        report.with("settled", event(settled, "settled").indented())
    });
    let each: Vec<_> = each.collect();
    Report::list(each.into_iter().chain(finding.tape.iter().filter_map(|it| on_tape(names, it))))
}

fn on_tape(names: &mut Names, entry: &Dated<TapeEntry>) -> Option<Report> {
    let (TapeTrade { fill, price, lots, .. }, own) = (entry.value.trade?, entry.value.limit);
    let traded = limit(names, &format!("trade in fill {fill}:"), &Limit { price, lots, ..own });
    let [.., worst] = names.limit(&own);
    let report = traded.with("fill", Report::new("", fill.to_string().into()));
    let report = report.with("limit", Report::new(format!("  limit {worst}"), worst.into()));
    Some(report.with("settled", event(entry, "settled").indented()))
}

fn verdict(finding: &Finding) -> &'static str {
    match (finding.question.kind, finding.holds) {
        (Kind::Limit, true) => "every fill kept to the signed limit",
        (Kind::Limit, false) => "PROMISE BROKEN: a fill did not keep to the signed limit or expiry",
        (Kind::Claims, true) => "every claim was served in its turn",
        (Kind::Claims, false) => "PROMISE BROKEN: a claim was served out of turn",
        (Kind::Cancel, true) => "every fill was granted before the cancel, and none after",
        (Kind::Cancel, false) => "PROMISE BROKEN: a fill was granted after the cancel",
    }
}

pub fn finding(genesis: &Genesis, finding: &Finding) -> Report {
    let (mut names, order) = (Names::new(genesis), finding.question.order.to_string());
    let owner = match finding.owner {
        Some(owner) => format!("  of the account {owner}"),
        None => "  of an account that is not shown; its custodians certify its limit".to_owned(),
    };
    let mut report = show::verified(genesis)
        .with("proof", Report::new("", json!(finding.question.kind)))
        .with("holds", Report::new(verdict(finding), finding.holds.into()))
        .with("order", Report::new(format!("order {order}"), order.into()))
        .with("account", Report::new(owner, json!(finding.owner)));
    if let Detail::Limit(signed) = &finding.detail {
        let key = Report::new(format!("  signed by {}", signed.key), json!(signed.key));
        let limits = signed.limits().map(|signed| limit(&mut names, "  for", signed));
        report = report.with("signed_by", key).with("limits", Report::list(limits));
        if let Some(time) = expiry(finding) {
            report = report.with("expires_at", moment("until", time));
        }
    } else if let Some(offer) = &finding.start.value {
        report = report.with("offer", limit(&mut names, "  for", offer));
    }
    if finding.end.value != End::Refused && finding.owner.is_some() {
        report = report.with("start", event(&finding.start, "escrowed"));
    }
    if let Detail::Claims(all) = &finding.detail {
        report =
            report.with("claims", claims(&mut names, finding.start.value.map(|o| o.market), all));
    }
    report = report.with("trades", trades(genesis, &mut names, finding));
    if let Detail::Cancel { cancel, .. } = &finding.detail {
        let what = cancel.value.map_or("a cancel found it over".to_owned(), |cause| {
            format!("left the book ({cause})")
        });
        report = report.with("cancel", event(cancel, what));
    }
    let end = match &finding.end.value {
        End::Open(_) => "still open".to_owned(),
        End::Closed(cause) => format!("closed ({cause})"),
        End::Done => "done".to_owned(),
        End::Refused => "refused".to_owned(),
    };
    let report = report.with("end", event(&finding.end, end));
    let gaps = [
        (finding.may_lack_claims(), "any claims after the last one listed, none of which traded"),
        (finding.lacks_a_pick(), "that a trade which is dated after the expiry was picked in time"),
        (finding.detail == Detail::PublicLimit, "the owner's signature, which would name it"),
    ];
    let gaps = gaps.into_iter().filter_map(|(applies, gap)| applies.then_some(gap)).collect();
    let named = "this proof names the claimant's account, and those of the others in its fills";
    let named =
        Report::new(if finding.names_claimant { named } else { "" }, finding.names_claimant.into());
    report
        .with("in_doubt", show::in_doubt(finding.in_doubt.iter().copied()))
        .with("not_shown", show::not_shown(gaps))
        .with("names_claimant", named)
}
