//! How parameters and results look as JSON.

/// Declares parameters. A field that is not known is an error, so that no mistyped option is ignored.
macro_rules! given {
    ($($item:item)*) => {$(
        #[derive(Clone, serde::Deserialize)]
        #[cfg_attr(test, derive(ts_rs::TS), ts(optional_fields))]
        #[serde(rename_all = "camelCase", deny_unknown_fields)]
        $item
    )*};
}

/// Declares results.
macro_rules! shown {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, serde::Serialize)]
        #[cfg_attr(test, derive(ts_rs::TS))]
        #[serde(rename_all = "camelCase")]
        $item
    )*};
}

/// Declares a choice among words.
macro_rules! words {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[cfg_attr(test, derive(ts_rs::TS))]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}

words! {
    pub enum Side { Buy, Sell }
}

given! {
    pub struct Nothing {}

    pub struct ById {
        pub id: String,
    }

    pub struct InMarket {
        /// Such as `BTC/EUR`.
        pub market: String,
    }

    pub struct InAssets {
        /// By default, all.
        pub assets: Option<Vec<String>>,
    }
}

impl From<harbourline_types::Side> for Side {
    fn from(side: harbourline_types::Side) -> Side {
        if side == harbourline_types::Side::Buy { Side::Buy } else { Side::Sell }
    }
}

impl From<Side> for harbourline_types::Side {
    fn from(side: Side) -> Self {
        if side == Side::Buy { Self::Buy } else { Self::Sell }
    }
}

pub fn texts(all: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    all.into_iter().map(|it| it.to_string()).collect()
}

/// The name under which a variant with no fields is serialised.
pub fn word(value: impl serde::Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}
