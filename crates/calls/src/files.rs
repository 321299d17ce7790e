//! Certificates, proofs and statements: making them, and checking them.

use crate::account::readable;
use crate::context::{Context, parse, parse_some};
use crate::failure::{Code, Failure, Result};
use crate::markets::{Member, members};
use crate::shapes::{ById, Side, texts, word};
use harbourline_client::proof::{Detail, End, Kind, Question, Served};
use harbourline_client::{CheckedFile, Contents, Error, Form, SavedCertificate, identified};
use harbourline_types::{
    self as types, ClaimResult, Genesis, Millis, Record, RecordRef, Roster, Terms,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

words! {
    pub enum ProofKind { Limit, Claims, Cancel }

    pub enum FileKind { Certificate, Proof, Statement, Export }
}

given! {
    pub struct AtPlace {
        /// A trade's `place`.
        pub place: String,
    }

    pub struct ProofQuery {
        pub kind: ProofKind,
        /// The order's id.
        pub order: String,
        /// With `claims`, another order whose claim is to be placed among them.
        pub claimant: Option<String>,
    }

    pub struct StatementQuery {
        /// By default, all.
        pub assets: Option<Vec<String>>,
        /// By default, the account's beginning.
        pub since: Option<Millis>,
    }

    pub struct FileTexts {
        pub texts: Vec<String>,
    }

    pub struct FileText {
        /// An answer's `certificate`, or a file that any client has saved.
        pub text: String,
    }
}

shown! {
    pub struct FillTrade {
        pub id: String,
        pub market: String,
        /// The taker's.
        pub side: Side,
        pub price: String,
        pub amount: String,
        pub cost: String,
        /// The two accounts.
        pub taker: String,
        pub maker: String,
    }

    /// One record of a certificate.
    pub struct Pledge {
        pub asset: String,
        pub place: String,
        pub time: Millis,
        /// True if the group says that it has settled the fill, and false if that it agrees to it.
        pub is_settlement: bool,
        pub members: Vec<Member>,
    }

    /// A fill whose certificate has been verified.
    pub struct Fill {
        pub id: String,
        pub trades: Vec<FillTrade>,
        /// Whether it has only this account's share of the fill's trades.
        pub is_share: bool,
        pub pledges: Vec<Pledge>,
        /// For `harbourline verify`.
        pub file: String,
    }

    /// What a file proves.
    pub struct Proved {
        pub kind: FileKind,
        pub account: Option<String>,
        /// The action that a certificate answers, or the order that a proof is about.
        pub id: Option<String>,
        /// One word for what that action did.
        pub status: Option<String>,
        /// A certificate's.
        pub trades: Vec<FillTrade>,
        /// False if it is a genuine proof that a group broke its promise.
        pub holds: bool,
        /// Whether the present members were asked about its signers. If not, they may have been replaced.
        pub is_confirmed: bool,
    }

    pub struct Confirmed {
        #[serde(flatten)]
        pub proved: Proved,
        /// The file anew, with the present members' word for it.
        pub file: String,
    }

    /// A trade of an order whose account is private.
    pub struct TapeTrade {
        pub fill: String,
        pub price: String,
        pub amount: String,
    }

    pub struct Proof {
        #[serde(flatten)]
        pub proved: Proved,
        /// The order's trades. Whoever may not read its account gets `tape`, and no `account`.
        pub own_trades: Vec<crate::units::Trade>,
        pub tape: Vec<TapeTrade>,
        pub claims: Vec<Claim>,
        /// The fills in which the claimant that was asked about asked for this offer.
        pub claimants_fills: Vec<String>,
        /// If the order had not ended, the proof reaches only to this time, and leaves out these fills.
        pub open_at: Option<Millis>,
        pub in_doubt: Vec<String>,
        pub file: String,
    }

    pub struct Statement {
        /// Each row's cells by their columns' names, with no certificates.
        pub rows: Vec<BTreeMap<String, String>>,
        /// The assets whose earlier history is not served.
        pub pruned: Vec<String>,
        /// Undecided fills that it leaves out, as its `closing` rows say.
        pub in_doubt: Vec<String>,
        /// CSV that carries its own certificates.
        pub file: String,
    }

    pub struct Claim {
        /// From 1, in the order of arrival. A proof also has claims that another group served.
        pub place: Option<u32>,
        pub fill: String,
        pub time: Millis,
        /// `queued`, `reserved`, `elsewhere`, or why it was refused.
        pub result: String,
        pub amount: Option<String>,
    }
}

fn trades(cx: &Context, genesis: &Genesis, terms: &Terms) -> Result<Vec<FillTrade>> {
    let show = |(id, trade): (harbourline_client::TradeId, &types::Trade)| {
        let own = || crate::units::Units::of(genesis, trade.market).map(Arc::new);
        let units = cx.units(trade.market).ok().or_else(own).ok_or(Error::AssetsUnknown)?;
        let side = if trade.offer_is_taker { trade.side.opposite() } else { trade.side };
        Ok(FillTrade {
            id: id.to_string(),
            market: units.name.clone(),
            side: side.into(),
            price: units.price.format(trade.price),
            amount: units.size.format(trade.lots),
            cost: units.cost(u128::from(trade.price) * u128::from(trade.lots)),
            taker: trade.taker().owner.to_string(),
            maker: trade.maker().owner.to_string(),
        })
    };
    identified(terms).map(show).collect()
}

/// Its text, with what a stranger needs to check it offline, as far as that can be had.
async fn write(cx: &Context, file: &mut CheckedFile) -> Result<String> {
    cx.client.vouch_for(file).await?;
    text_of(&cx.genesis, file)
}

fn text_of(genesis: &Genesis, file: &CheckedFile) -> Result<String> {
    let mut text = Vec::new();
    file.write(genesis, &mut text).map_err(|error| Code::Unavailable.because(error))?;
    Ok(String::from_utf8_lossy(&text).into_owned())
}

pub async fn fetch_fill(cx: &Context, AtPlace { place }: AtPlace) -> Result<Fill> {
    let at: RecordRef = parse(&place)?;
    cx.client.catch_up().await;
    let fill = cx.client.fill(at).await?;
    let fill = fill.ok_or_else(|| {
        Code::NotFound.because(format!("the record {at} is no fill whose certificate is kept"))
    })?;
    let pledge = |at: RecordRef| {
        let holder = fill.evidence.holder(at)?;
        Some(Pledge {
            asset: cx.symbol(at.group),
            place: at.to_string(),
            time: holder.header().time,
            is_settlement: matches!(holder.get(at)?, Record::Filled(_)),
            members: members(cx, &holder.extract().header),
        })
    };
    let places =
        std::collections::BTreeSet::from_iter(fill.proof().iter().copied().chain([fill.at]));
    let mut pledges = Vec::from_iter(places.into_iter().filter_map(pledge));
    pledges.sort_by_key(|it| (it.is_settlement, it.time));
    let saved = SavedCertificate::of_fills(&cx.genesis, std::slice::from_ref(&fill));
    let file = write(cx, &mut CheckedFile::certificate(&cx.genesis, saved)?).await?;
    let (id, is_share) = (fill.terms.fill.to_string(), fill.terms.is_share());
    Ok(Fill { id, trades: trades(cx, &cx.genesis, &fill.terms)?, is_share, pledges, file })
}

pub async fn certificate_file(cx: &Context, ById { id }: ById) -> Result<String> {
    cx.client.catch_up().await;
    let id = parse(&id)?;
    let outcome = crate::trading::outcome_of(cx, id, None).await?;
    let mut answer = match cx.client.with_earlier_tries(id, outcome).await {
        Err(Error::Refused { answer, .. }) => *answer,
        answer => answer?,
    };
    cx.client.add_request(&mut answer).await?;
    let saved = SavedCertificate::of(&cx.genesis, &answer);
    write(cx, &mut CheckedFile::certificate(&cx.genesis, saved)?).await
}

fn proved(
    cx: &Context,
    genesis: &Genesis,
    file: &CheckedFile,
    is_confirmed: bool,
) -> Result<Proved> {
    let bare = |kind| Proved {
        kind,
        account: None,
        id: None,
        status: None,
        trades: Vec::new(),
        holds: true,
        is_confirmed,
    };
    Ok(match &file.contents {
        Contents::Certificate(_, proved) => {
            let (facts, each) =
                (proved.facts.as_ref(), proved.fills.iter().map(|it| trades(cx, genesis, it)));
            Proved {
                account: facts.map(|it| it.owner.to_string()),
                id: facts.map(|it| it.id.to_string()),
                status: facts.map(|it| it.status().to_owned()),
                trades: each.collect::<Result<Vec<_>>>()?.concat(),
                ..bare(FileKind::Certificate)
            }
        }
        Contents::Proof(_, finding) => Proved {
            account: finding.owner.map(|it| it.to_string()),
            id: Some(finding.question.order.to_string()),
            holds: finding.holds,
            ..bare(FileKind::Proof)
        },
        Contents::Statement(it) => {
            Proved { account: Some(it.account.to_string()), ..bare(FileKind::Statement) }
        }
        Contents::Export(_) => bare(FileKind::Export),
    })
}

pub async fn prove(cx: &Context, query: ProofQuery) -> Result<Proof> {
    let kind = match query.kind {
        ProofKind::Limit => Kind::Limit,
        ProofKind::Claims => Kind::Claims,
        ProofKind::Cancel => Kind::Cancel,
    };
    let question = Question {
        kind,
        order: cx.id(&query.order).await?,
        claimant: parse_some(&query.claimant)?,
    };
    cx.client.catch_up().await;
    let mut file = CheckedFile::proof(&cx.genesis, cx.client.prove(question).await?)?;
    let text = write(cx, &mut file).await?;
    let Contents::Proof(_, finding) = &file.contents else { return Err(Error::Nonsense.into()) };
    let units = finding.start.value.map(|it| cx.units(it.market)).transpose()?;
    let mut tape = Vec::new();
    for (entry, it) in
        finding.tape.iter().filter_map(|it| Some((&it.value, it.value.trade.as_ref()?)))
    {
        let units = cx.units(entry.limit.market)?;
        let (price, amount) = (units.price.format(it.price), units.size.format(it.lots));
        tape.push(TapeTrade { fill: it.fill.to_string(), price, amount });
    }
    let claims = if let Detail::Claims(claims) = &finding.detail { &claims[..] } else { &[] };
    let theirs = claims
        .iter()
        .filter(|it| question.claimant.is_some_and(|id| it.value.claimants.contains(&id)));
    let shown = claims.iter().map(|it| {
        let (result, lots) = match it.value.result {
            Served::Queued => ("queued".to_owned(), None),
            Served::Reserved(lots) => ("reserved".to_owned(), Some(lots)),
            Served::Elsewhere(lots) => ("elsewhere".to_owned(), Some(lots)),
            Served::Refused(reason) => (word(reason), None),
        };
        let amount = units.as_ref().zip(lots).map(|(units, lots)| units.size.format(lots));
        Claim {
            place: it.value.place,
            fill: it.value.fill.map(|fill| fill.to_string()).unwrap_or_default(),
            time: it.time,
            result,
            amount,
        }
    });
    let own = finding.trades.iter().map(|it| cx.trade(&it.value, it.time, Some(it.at)));
    Ok(Proof {
        proved: proved(cx, &cx.genesis, &file, true)?,
        own_trades: own.collect::<Result<_>>()?,
        tape,
        claims: shown.collect(),
        claimants_fills: texts(theirs.filter_map(|it| it.value.fill)),
        open_at: matches!(finding.end.value, End::Open(_)).then_some(finding.end.time),
        in_doubt: texts(&finding.in_doubt),
        file: text,
    })
}

pub async fn fetch_statement(
    cx: &Context,
    StatementQuery { assets, since }: StatementQuery,
) -> Result<Statement> {
    let assets = match assets {
        Some(assets) => cx.assets(&assets).await?,
        None => readable(cx).await?,
    };
    let statement = cx.client.statement(cx.account()?, &assets, since.unwrap_or(0)).await?;
    let pruned =
        texts(statement.assets.iter().filter(|it| it.is_pruned).map(|it| cx.symbol(it.asset)));
    let rows = statement
        .rows(&cx.genesis)
        .map(|row| row.map(|(name, cell)| (name.to_owned(), cell)).collect())
        .collect();
    let doubts = statement.assets.iter().flat_map(|part| statement.in_doubt(part));
    let in_doubt = texts(std::collections::BTreeSet::from_iter(doubts));
    let file = write(cx, &mut CheckedFile::statement(statement)).await?;
    Ok(Statement { rows, pruned, in_doubt, file })
}

pub async fn fetch_claims(cx: &Context, ById { id }: ById) -> Result<Vec<Claim>> {
    let offer = cx.id(&id).await?;
    cx.client.catch_up().await;
    let last = cx.client.latest_claim(offer).await?;
    let claims = cx.client.claims(offer, last, usize::MAX).await?;
    if let Some(unserved) = claims.last().map_or(last, |it| it.1.value.previous) {
        // Only asking for it tells pruned from away.
        cx.client.record(unserved).await?;
        return Err(Code::Unavailable.because("its first claims were not served just now"));
    }
    let market = match cx.client.market_of(offer).await.ok().flatten() {
        // Its group forgets an offer soon after it has ended.
        None if !claims.is_empty() => {
            cx.client.order_as_signed(offer).await.ok().flatten().map(|it| it.limit.market)
        }
        known => known,
    };
    let units = market.and_then(|it| cx.units(it).ok());
    let shown = claims.into_iter().rev().map(|(_, claim)| {
        let (result, lots) = match claim.value.result {
            ClaimResult::Queued => ("queued".to_owned(), None),
            ClaimResult::Reserved(lots) => ("reserved".to_owned(), Some(lots)),
            ClaimResult::Refused(reason) => (word(reason), None),
        };
        let (time, amount) = (
            claim.proof.header().time,
            units.as_ref().zip(lots).map(|(it, lots)| it.size.format(lots)),
        );
        Claim {
            place: Some(claim.value.place),
            fill: claim.value.fill.to_string(),
            time,
            result,
            amount,
        }
    });
    Ok(shown.collect())
}

/// What only the file says of newcomers must not reach the client, so it is read against a copy.
fn read(cx: &Context, text: &str) -> Result<(Arc<Genesis>, CheckedFile)> {
    let (genesis, (form, text)) =
        (Arc::new(Genesis::clone(&cx.genesis)), Form::of(text.as_bytes())?);
    let file = CheckedFile::read(&genesis, form, text)?;
    Ok((genesis, file))
}

/// The headers that only replaced members stand behind.
fn retired(
    genesis: &Arc<Genesis>,
    file: &CheckedFile,
    roster: &Roster,
) -> Result<Vec<types::Header>> {
    let retired = file.grounds.unsupported(genesis, roster.clone());
    retired.map_err(|_| Code::Forged.because("its signers were never members"))
}

pub async fn join_certificates(cx: &Context, FileTexts { texts }: FileTexts) -> Result<String> {
    let each = texts.iter().map(|it| SavedCertificate::from_json(it));
    let joined =
        SavedCertificate::joining(&cx.genesis, each.collect::<Result<Vec<_>, _>>()?).to_json();
    if texts.is_empty() {
        return Ok(joined);
    }
    match read(cx, &joined) {
        Ok((genesis, file)) => text_of(&genesis, &file),
        // It names an asset that this client has not heard of, and whoever checks it may have.
        Err(failure) if failure.code == Code::CannotTell => Ok(joined),
        Err(failure) => Err(failure),
    }
}

pub async fn verify_certificate(cx: &Context, FileText { text }: FileText) -> Result<Proved> {
    let (genesis, file) = read(cx, &text)?;
    if !retired(&genesis, &file, &cx.client.roster().await?)?.is_empty() {
        let why = "cannot tell: its signers have been replaced, so have it confirmed";
        return Err(Failure {
            reason: Some("retired_signers".into()),
            ..Code::CannotTell.because(why)
        });
    }
    proved(cx, &genesis, &file, false)
}

pub async fn confirm_certificate(cx: &Context, FileText { text }: FileText) -> Result<Confirmed> {
    cx.client.all_assets().await?;
    let (genesis, mut file) = read(cx, &text)?;
    if let Some(stranger) =
        file.newcomers.iter().find(|it| cx.genesis.newcomer(it.group) != Some(it))
    {
        return Err(Code::Forged.because(format!(
            "the group that it names for {} has never joined",
            stranger.asset.symbol
        )));
    }
    let (roster, witnesses) = cx.client.survey().await?;
    if witnesses.is_empty() {
        return Err(Error::Unconfirmed.into());
    }
    let asked = retired(&genesis, &file, &roster)?;
    let mut verdicts = cx.client.in_history(&asked, &mut file.grounds.vouchers).await?;
    // Countersigned records are in no history, but the fill that they tell of must be.
    for (header, verdict) in asked.iter().zip(&mut verdicts) {
        if let (Contents::Certificate(_, proved), Some(_)) =
            (&file.contents, header.countersigned())
        {
            *verdict = cx.client.history_agrees(proved).await?;
        }
    }
    if verdicts.contains(&Some(false)) {
        return Err(
            Code::Forged.because("retired keys signed it, and it is not in its group's history")
        );
    } else if verdicts.contains(&None) {
        return Err(Code::CannotTell
            .because("its signers have been replaced, and no present member can vouch for it"));
    }
    if let Contents::Proof(_, finding) = &file.contents
        && let Some(at) =
            cx.client.with_timeout(Duration::from_secs(3)).claim_left_out(finding).await
    {
        return Err(Code::Forged.because(format!("it leaves out a claim (record {at})")));
    }
    Ok(Confirmed { proved: proved(cx, &genesis, &file, true)?, file: write(cx, &mut file).await? })
}
