//! The accounts' rows in an upgrade (V3).

use crate::accounts::bonds::Bond;
use crate::accounts::dust::Pool;
use crate::accounts::rights::TradingKey;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::settings::{ForAllAssets, Lapse, Settings, Viewer};
use crate::accounts::{AccountNo, Accounts, Saved};
use crate::rows::{Holder, Row, SettingsRow};
use harbourline_types::{Atoms, GroupId, LIMIT_DAY_MS, PublicKey, Withdrawal};

impl Accounts {
    /// Takes an offer that was placed at `height` and names no key. Format 5 kept no signers, and let a later
    /// revocation take an earlier one's place. So if one came after the offer, any key may have left it (O7).
    pub fn doubt_signer(&mut self, owner: AccountNo, height: harbourline_types::Height) {
        let revoked = self.settings_of(self.key(owner)).and_then(|it| it.revoked.keys.last());
        if revoked.is_some_and(|(_, at)| height <= at.height) {
            self.settings_mut(owner).revoked.any_left_orders = true;
        }
    }

    pub fn rows(&self, group: GroupId) -> impl Iterator<Item = Row> + Send + use<> {
        let accounts = (0..).zip(self.freeze().flatten()).flat_map(|(owner, saved)| {
            let Saved { account, balance, open_orders, settings, tally } = saved;
            let settings = settings.map_or(Vec::new(), |settings| settings_rows(owner, *settings));
            [Row::Account { account, balance, open_orders, tally }].into_iter().chain(settings)
        });
        let bonds = self.bonds.frozen().map(move |(until, Bond { key, owner, amount })| {
            Row::Bond { action: key.id(group), owner: owner.0, amount, until }
        });
        let pools = self.dust.pools.frozen().map(|(_, Pool { payee, day, transfers, amount })| {
            Row::Pool { payee, day, transfers, amount }
        });
        accounts.chain(bonds).chain(pools)
    }

    /// Gives the row back unless it is one of those that [`Accounts::rows`] gives.
    pub fn import(&mut self, row: Row) -> Option<Row> {
        match row {
            Row::Account { account, balance, open_orders, tally } => {
                self.push(Saved { account, balance, open_orders, settings: None, tally });
            }
            Row::Settings(row) if row.owner < self.len() => self.import_settings(*row),
            Row::Rights { owner, key, rights, transferred } if owner < self.len() => {
                let settings = self.settings_mut(AccountNo(owner));
                let held = settings.keys.iter_mut().filter(|it| it.key == key);
                held.for_each(|it| it.rights = *rights);
                import_day(settings, key, transferred);
            }
            Row::Spent { owner, key, hour, amount } if owner < self.len() => {
                self.settings_mut(AccountNo(owner)).spending.add(key, hour, amount);
            }
            Row::Withdrawal { owner, height, time } if owner < self.len() => {
                let withdrawal = Withdrawal { height, time };
                self.settings_mut(AccountNo(owner)).passes_withdrawn = Some(withdrawal);
            }
            Row::Revocation { owner, key, height, time } if owner < self.len() => {
                let has_orders = self.balance(self.key(AccountNo(owner))).escrowed > 0;
                let (settings, at) =
                    (self.settings_mut(AccountNo(owner)), Withdrawal { height, time });
                match key.as_deref() {
                    Some(&(key, transferred)) => {
                        import_day(settings, key, transferred);
                        settings.revoked.keys.push((TradingKey::new(key), at));
                        has_orders.then(|| settings.revoked.note_orders_left(&key, true));
                    }
                    None => {
                        (settings.revoked.dropped, settings.revoked.any_left_orders) =
                            (Some(at), has_orders)
                    }
                }
                for held in &mut settings.keys {
                    let last = settings.revoked.of(&held.key);
                    (held.revoked_at, held.revoked_by) =
                        last.map_or((0, 0), |it| (it.height, it.time));
                }
            }
            Row::SessionSwitch { owner, signer, through, due } if owner < self.len() => {
                let switch = SessionSwitch { signer, through: through.into(), due, set_at: 0 };
                self.set_session_switch(AccountNo(owner), switch);
            }
            Row::SwitchForAllAssets { owner, signer, armed_at, fired_at } if owner < self.len() => {
                let scope = ForAllAssets { signer, armed_at, fired_at };
                self.settings_mut(AccountNo(owner)).for_all_assets = Some(scope);
            }
            Row::FiredIn { owner, founder, from, until } if owner < self.len() => {
                self.settings_mut(AccountNo(owner)).fired_in.push(Lapse { founder, from, until });
            }
            Row::Heeded(owner, at) if owner < self.len() => {
                self.settings_mut(AccountNo(owner)).heeded_at = at;
            }
            Row::ClosedReserve(owner) if owner < self.len() => {
                self.settings_mut(AccountNo(owner)).is_closed = true;
            }
            Row::Bond { action, owner, amount, until } if owner < self.len() => {
                let bond = Bond { key: (&action).into(), owner: AccountNo(owner), amount };
                self.bonds.put(until, bond);
            }
            Row::Pool { payee, day, transfers, amount } => {
                self.dust.pools.put(day, Pool { payee, day, transfers, amount });
            }
            other => return Some(other),
        }
        None
    }

    fn import_settings(&mut self, row: SettingsRow) {
        let SettingsRow { owner, keys, viewers, switch, grants_owed_until } = row;
        self.settings_kept += (keys.len() + viewers.len()) as u32;
        let settings = self.settings_mut(AccountNo(owner));
        settings.keys = keys.into_iter().map(TradingKey::new).collect();
        settings.viewers = viewers.into_iter().map(Viewer::new).collect();
        (settings.switch, settings.grants_owed_until) = (switch, grants_owed_until);
    }
}

/// A total for a UTC day counts until that day ends. A key that was granted again has its total in two rows.
fn import_day(settings: &mut Settings, key: PublicKey, (day, amount): (u64, Atoms)) {
    let start = day.saturating_mul(LIMIT_DAY_MS);
    if amount > 0 && settings.spending.of(&key, start) == 0 {
        settings.spending.add(key, start, amount);
    }
}

fn settings_rows(owner: Holder, settings: Settings) -> Vec<Row> {
    let Settings {
        keys: trading,
        viewers,
        switch,
        for_all_assets,
        fired_in,
        heeded_at,
        session_switches,
        grants_owed_until,
        passes_withdrawn,
        is_closed,
        revoked,
        spending,
        ..
    } = settings;
    let keys = trading.iter().map(|it| it.key).collect();
    let viewers = viewers.iter().map(|it| it.key).collect();
    let row = SettingsRow { owner, keys, viewers, switch, grants_owed_until };
    let rights = trading.into_iter().map(|TradingKey { key, rights, .. }| Row::Rights {
        owner,
        key,
        rights: rights.into(),
        transferred: (0, 0),
    });
    let withdrawal =
        passes_withdrawn.map(|Withdrawal { height, time }| Row::Withdrawal { owner, height, time });
    let named = revoked.keys.into_iter().map(|(it, at)| (Some((it.key, (0, 0)).into()), at));
    let revocations = named
        .chain(revoked.dropped.map(|at| (None, at)))
        .map(|(key, Withdrawal { height, time })| Row::Revocation { owner, key, height, time });
    let session_switches = (session_switches.into_iter()).map(|it| Row::SessionSwitch {
        owner,
        signer: it.signer,
        through: it.through.into(),
        due: it.due,
    });
    [Row::Settings(row.into())]
        .into_iter()
        .chain(rights)
        .chain(withdrawal)
        .chain(is_closed.then_some(Row::ClosedReserve(owner)))
        .chain(revocations)
        .chain(session_switches)
        .chain(for_all_assets.map(|ForAllAssets { signer, armed_at, fired_at }| {
            Row::SwitchForAllAssets { owner, signer, armed_at, fired_at }
        }))
        .chain(fired_in.into_iter().map(|Lapse { founder, from, until }| Row::FiredIn {
            owner,
            founder,
            from,
            until,
        }))
        .chain((heeded_at > 0).then_some(Row::Heeded(owner, heeded_at)))
        .chain(spending.into_sums().map(|(key, hour, amount)| Row::Spent {
            owner,
            key,
            hour,
            amount,
        }))
        .collect()
}
