//! `harbourline market`: one operator's part in opening, halting, resuming or delisting a market.

use crate::approve::{Own, OwnPeer};
use crate::cancel_delay::CancelDelay;
use crate::spec;
use anyhow::{Context, Result, bail, ensure};
use harbourline_types::FENCED;
use harbourline_types::MarketState::{Delisted, Halted, Open, Unlisted};
use harbourline_types::{
    GroupId, Listing, MAX_LISTINGS, MarketChange, MarketId, MarketState, MarketTerms, Measure,
    Millis, Pair, QUORUM, Query, Reading,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open a market, or a successor with other terms; three members of each of its groups decide
    Open(OpenArgs),
    /// Refuse new orders and claims, and keep the book; three members of either group decide
    Halt(Named),
    /// End your group's halt, or take back your motion to halt or delist
    Resume(Named),
    /// Close a market for good and return all escrow; three members of either group decide
    Delist(Named),
    /// List your group's markets, and the motions that stand
    List(Own),
}

#[derive(clap::Args)]
pub struct Named {
    /// Such as BTC/EUR
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
    #[command(flatten)]
    own: Own,
}

#[derive(clap::Args)]
pub struct OpenArgs {
    #[command(flatten)]
    named: Named,
    /// Sizes are multiples of this much of the base asset
    #[arg(long, value_name = "DECIMAL")]
    size_step: String,
    /// Prices are multiples of this
    #[arg(long, value_name = "DECIMAL")]
    price_step: String,
    /// How long cancels wait [default: as in the market that it succeeds, or a fence]
    #[arg(long, value_name = "MS|fence")]
    cancel_delay_ms: Option<CancelDelay>,
}

pub fn run(command: Command) -> Result<String> {
    match command {
        Command::Open(args) => open(args),
        Command::Halt(named) => change(named, MarketChange::Halt),
        Command::Resume(named) => change(named, MarketChange::Resume),
        Command::Delist(named) => change(named, MarketChange::Delist),
        Command::List(own) => own.open()?.list_markets(),
    }
}

fn open(OpenArgs { named, size_step, price_step, cancel_delay_ms }: OpenArgs) -> Result<String> {
    let (base, quote) = named.market.split_once('/').context("name the market as BASE/QUOTE")?;
    let mut own = named.own.open()?;
    let genesis = own.network.genesis.clone();
    let wanted = spec::market_in_atoms(&genesis, [base, quote], [&size_step, &price_step])?;
    let (name, pair) = (&wanted.name, wanted.pair());
    own.check_holds_half(name, pair)?;
    let last = genesis.find_market(name).ok();
    let has_other_assets =
        last.is_some_and(|(_, it)| (it.base, it.quote) != (pair.base, pair.quote));
    ensure!(
        !has_other_assets,
        "the genesis file gives the name {name} to a market of other assets"
    );

    let delay = cancel_delay_ms
        .map(|it| it.0)
        .or(last.map(|(id, _)| genesis.cancel_delay(id)))
        .unwrap_or(FENCED);
    let same = last.filter(|&(id, its)| (its, genesis.cancel_delay(id)) == (pair, delay));
    let market = match same.filter(|(id, _)| genesis.market_state(*id) != Delisted) {
        Some((id, _)) => id,
        None => own.free_id(pair, delay)?,
    };
    let is_rival = |it: &&Listing| {
        it.state() == Unlisted
            && it.market != market
            && genesis.market_name(it.market).as_ref() == Some(name)
    };
    for rival in own.status.listings.iter().filter(is_rival) {
        let rival = own.describe_terms(rival.market);
        harbourline_console::eprintln!(
            "warning: this withdraws {rival}, and so delists it if the other group has just opened it"
        );
    }
    own.move_market(market, MarketChange::Open)
}

fn change(Named { market: name, own }: Named, change: MarketChange) -> Result<String> {
    let mut own = own.open()?;
    let genesis = own.network.genesis.clone();
    let has_name = |id: &MarketId| {
        genesis.market_name(*id).is_some_and(|it| it.to_uppercase() == name.to_uppercase())
    };
    own.hear_of_successors(has_name)?;
    let found = genesis.find_market(&name).map(|(id, _)| id);
    let is_live = found.as_ref().is_ok_and(|id| genesis.market_state(*id) != Delisted);
    let market = own.unopened_markets().find(has_name).filter(|_| !is_live).map_or(found, Ok)?;
    own.check_holds_half(&name, genesis.pair(market))?;
    let told = own.move_market(market, change)?;
    // A successor may have opened meanwhile.
    let is_successor = |id: &MarketId| *id != market && genesis.market_state(*id) != Delisted;
    match genesis.find_market(&name).ok().map(|(id, _)| id).filter(is_successor) {
        None => Ok(told),
        Some(_) if change == MarketChange::Delist => {
            bail!("{told} But {name} now has a successor; run this again to delist that")
        }
        Some(successor) => own.move_market(successor, change),
    }
}

impl OwnPeer {
    /// Waits until the peer knows of each market that `has_name`, and that both groups have opened by
    /// now. It may lag behind its group, and that behind the other's word.
    fn hear_of_successors(&mut self, has_name: impl Fn(&MarketId) -> bool) -> Result<()> {
        let (genesis, ours) = (self.network.genesis.clone(), self.id.group());
        let opened_by = |own: &OwnPeer, group: GroupId| {
            let Some(Reading::Listings(all)) = own.read(group, Query::Listings) else {
                return Vec::new();
            };
            let is_opened = |it: &Listing| {
                let is_base = genesis.market(it.market).is_some_and(|pair| pair.base == group);
                matches!(if is_base { it.base } else { it.quote }, Open | Halted)
            };
            all.into_iter().filter(is_opened).map(|it| it.market).filter(&has_name).collect()
        };
        for market in opened_by(self, ours) {
            let partner = genesis.pair(market).partner_of(ours).unwrap_or(ours);
            let is_known = |own: &OwnPeer| !own.decisions(market).contains(&Unlisted);
            if !is_known(self) && opened_by(self, partner).contains(&market) {
                self.wait_until(is_known)?;
            }
        }
        Ok(())
    }

    fn check_holds_half(&self, name: &str, pair: Pair) -> Result<()> {
        let (group, genesis) = (self.id.group(), &self.network.genesis);
        let ours = &genesis[group].symbol;
        ensure!(pair.base != pair.quote, "a market needs two different assets");
        ensure!(
            pair.partner_of(group).is_some(),
            "your peer holds {ours}, which {name} does not trade"
        );
        Ok(())
    }

    fn free_id(&self, pair: Pair, cancel_delay_ms: Millis) -> Result<MarketId> {
        let id = |series| MarketTerms { pair, cancel_delay_ms, series }.id();
        let (Pair { lot, tick, .. }, most) = (pair, MarketTerms::MAX_DIGITS);
        ensure!(
            id(0).is_some(),
            "a size step is {lot} atoms, and a price step on that size is {tick}. \
             Without the zeros at its end, each must be from 1 to {most}"
        );
        ensure!(
            self.status.listings.len() < MAX_LISTINGS,
            "your group has listed {MAX_LISTINGS} markets, which is the most"
        );
        let is_free = |id: &MarketId| self.decisions(*id)[0] != Delisted;
        (0..u8::MAX)
            .map_while(id)
            .find(is_free)
            .context("these terms have been delisted 16 times; change one")
    }

    /// Those that wait for the other group, or for more members to join this one's motion.
    fn unopened_markets(&self) -> impl Iterator<Item = MarketId> {
        let waiting = self.status.listings.iter().filter(|it| it.state() == Unlisted);
        let own = self.status.motions.standing.iter().filter(|it| it.by == self.id.seat());
        waiting.map(|it| it.market).chain(own.filter_map(|it| it.measure.market()))
    }

    /// This group's decision, and the other's.
    fn decisions(&self, market: MarketId) -> [MarketState; 2] {
        let genesis = &self.network.genesis;
        let changed = self.status.listings.iter().find(|it| it.market == market).copied();
        match changed.or(genesis.founding_market(market).map(|_| Listing::founding(market))) {
            Some(it) if genesis.pair(market).base == self.id.group() => [it.base, it.quote],
            Some(it) => [it.quote, it.base],
            None => [Unlisted; 2],
        }
    }

    fn move_market(&mut self, market: MarketId, change: MarketChange) -> Result<String> {
        let measure = Measure::Market(market, change);
        let is_needed = |own: &OwnPeer| change.applied_to(own.decisions(market)[0]).is_some();
        let is_over = matches!(self.decisions(market)[0], Unlisted | Delisted);
        if is_over && matches!(change, MarketChange::Halt | MarketChange::Resume) {
            bail!("{}", self.describe_market(market));
        }
        let withdrawn = self.own_motion(&measure).filter(|it| it.measure != measure).is_some();
        self.make_motion(&measure, is_needed)?;
        if matches!(self.decisions(market), [Open | Halted, Unlisted]) {
            self.wait_for_other_group(|own| own.decisions(market)[1] != Unlisted)?;
        }
        let described = self.describe_market(market);
        let is_refused = change == MarketChange::Open && self.decisions(market)[0] == Delisted;
        ensure!(!is_refused, "{described} Three members of each group must open it anew");
        let mut lines =
            Vec::from_iter(withdrawn.then(|| "Took back your earlier motion.".to_owned()));
        if is_needed(self) {
            lines.push(format!(
                "Your motion makes {} of the {QUORUM} that your group needs.",
                self.supporters(&measure).len()
            ));
        }
        lines.push(described);
        Ok(lines.join("\n"))
    }

    pub(crate) fn describe_terms(&self, market: MarketId) -> String {
        let genesis = &self.network.genesis;
        let (name, scales) =
            (genesis.market_name(market).unwrap_or_default(), genesis.scales(genesis.pair(market)));
        let (size, price, delay) =
            (scales.size.format(1), scales.price.format(1), genesis.cancel_delay(market));
        format!("{name} (size step {size}, price step {price}, {})", CancelDelay(delay))
    }

    fn describe_market(&self, market: MarketId) -> String {
        let (genesis, group) = (&self.network.genesis, self.id.group());
        let other = genesis.pair(market).partner_of(group).unwrap_or(group);
        let [ours, theirs] = [group, other].map(|it| &genesis[it].symbol);
        let state = match self.decisions(market) {
            [Delisted, _] | [_, Delisted] => "is delisted".to_owned(),
            [Unlisted, _] => "is not open".to_owned(),
            [_, Unlisted] => {
                format!("opens once {QUORUM} members of {theirs} have opened the same")
            }
            [Halted, Halted] => format!("is halted by {ours} and by {theirs}"),
            [Halted, Open] => format!("is halted by {ours}"),
            [Open, Halted] => format!("is halted by {theirs}, which alone can resume it"),
            [Open, Open] => "is open".to_owned(),
        };
        format!("{} {state}.", self.describe_terms(market))
    }

    fn list_markets(&mut self) -> Result<String> {
        self.refresh_time()?;
        let genesis = &self.network.genesis;
        let listed =
            self.status.listings.iter().map(|it| it.market).filter(|id| id.terms().is_some());
        let all = genesis.founding_markets().chain(listed);
        let own = all.filter(|id| {
            genesis.market(*id).is_some_and(|it| it.partner_of(self.id.group()).is_some())
        });
        let lines = own.map(|id| self.describe_market(id)).chain(self.describe_motions());
        Ok(crate::files::plain_text(&lines.collect::<Vec<_>>()))
    }
}
