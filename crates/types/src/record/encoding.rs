//! A print keeps the bytes that it had before it gained a time.

use super::Print;
use crate::{
    FillId, Lots, RecordRef, Side, Ticks,
    later::{TimedFlag, encoded_as},
};
use serde::{Deserialize, Serialize};

encoded_as!(Print, EncodedPrint);

#[derive(Serialize, Deserialize)]
struct EncodedPrint(FillId, RecordRef, TimedFlag, Ticks, Lots);

impl From<&Print> for EncodedPrint {
    fn from(&Print { fill, record, taker_side, price, lots, time }: &Print) -> EncodedPrint {
        EncodedPrint(fill, record, TimedFlag::new(taker_side == Side::Sell, time), price, lots)
    }
}

impl From<EncodedPrint> for Print {
    fn from(EncodedPrint(fill, record, flag, price, lots): EncodedPrint) -> Print {
        let (is_sale, time) = flag.parts();
        let taker_side = if is_sale { Side::Sell } else { Side::Buy };
        Print { fill, record, taker_side, price, lots, time }
    }
}
