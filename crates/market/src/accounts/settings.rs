//! What an owner has set for its account.

use harbourline_types::{Millis, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub keys: Vec<PublicKey>,
    /// Revocations with their admit-by times, oldest first.
    pub revoked: Vec<(Millis, PublicKey)>,
    /// No grant with this admit-by time or an earlier one takes effect.
    pub no_grants_until: Millis,
    /// When the switch fires.
    pub switch: Option<Millis>,
    /// The admit-by time of the request that last set the switch.
    pub switch_as_of: Millis,
    /// When the account's aborts will be paid off (C6).
    pub debt_until: Millis,
}
