//! The peer's status in the Prometheus text format.

use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt::Write;

/// A line for each family: its name, or the start of it and a star, and then its meaning.
const HELP: &str = include_str!("metrics/help.txt");

fn help(family: &str) -> Option<&'static str> {
    let fits =
        |name: &str| name.strip_suffix('*').map_or(name == family, |it| family.starts_with(it));
    HELP.lines().filter_map(|line| line.split_once(' ')).find(|(name, _)| fits(name)).map(|it| it.1)
}

/// A flag is 0 or 1, and a list counts its items.
fn number(value: &Value) -> Option<String> {
    match value {
        Value::Number(number) => Some(number.to_string()),
        Value::Bool(flag) => Some(u8::from(*flag).to_string()),
        Value::Array(items) => Some(items.len().to_string()),
        _ => None,
    }
}

fn identifier(name: &str) -> String {
    name.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }).collect()
}

fn quoted(label: &str) -> String {
    format!("\"{}\"", label.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

/// Each field is a gauge. `counters` and `gauges` have one metric an entry, and any other map is a
/// family with its keys as the label `name`. `answers` says, by asset, whether its group has just answered.
pub fn text(status: &Value, answers: &[(String, bool)]) -> String {
    let mut families: BTreeMap<String, BTreeMap<String, String>> = BTreeMap::new();
    let mut add = |family: String, labels: &str, value: &Value| {
        if let Some(value) = number(value) {
            families.entry(identifier(&family)).or_default().insert(labels.to_owned(), value);
        }
    };
    for (field, value) in status.as_object().into_iter().flatten() {
        add(field.clone(), "", value);
        for (key, value) in value.as_object().into_iter().flatten() {
            let labels = format!("{{name=\"{}\"}}", identifier(key));
            match value {
                _ if field == "counters" => add(format!("{key}_total"), "", value),
                _ if field == "gauges" => add(key.clone(), "", value),
                Value::Object(parts) => {
                    parts.iter().for_each(|(part, v)| add(format!("{field}_{part}"), &labels, v));
                }
                _ => add(field.clone(), &labels, value),
            }
        }
    }
    for (asset, answers) in answers {
        add("group_answers".into(), &format!("{{asset={}}}", quoted(asset)), &(*answers).into());
    }
    let mut text = String::new();
    for (family, samples) in families {
        let kind = if family.ends_with("_total") { "counter" } else { "gauge" };
        if let Some(help) = help(&family) {
            let _ = writeln!(text, "# HELP harbourline_{family} {help}");
        }
        let _ = writeln!(text, "# TYPE harbourline_{family} {kind}");
        for (labels, value) in samples {
            let _ = writeln!(text, "harbourline_{family}{labels} {value}");
        }
    }
    text
}

#[test]
fn no_sample_repeats_and_names_are_safe() {
    let status = serde_json::json!({
        "ready": true, "silent": [1, 3], "firm": "text", "gauges": { "silent": 2 },
        "counters": { "frames.sent": 7 },
        "stages": { "a\"b": { "p99": 2.5 }, "order": { "p99": 4 } },
    });
    let expected = "\
# TYPE harbourline_frames_sent_total counter
harbourline_frames_sent_total 7
# TYPE harbourline_group_answers gauge
harbourline_group_answers{asset=\"A\\\"\"} 0
# TYPE harbourline_ready gauge
harbourline_ready 1
# TYPE harbourline_silent gauge
harbourline_silent 2
# TYPE harbourline_stages_p99 gauge
harbourline_stages_p99{name=\"a_b\"} 2.5
harbourline_stages_p99{name=\"order\"} 4
";
    let text = text(&status, &[("A\"".into(), false)]);
    let (help, rest): (Vec<_>, Vec<_>) = text.lines().partition(|it| it.starts_with("# HELP"));
    assert_eq!(rest, Vec::from_iter(expected.lines()));
    assert!(help[3].starts_with("# HELP harbourline_stages_p99 The stages"), "{help:?}");
}
