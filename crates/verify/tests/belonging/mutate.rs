//! Changes one part of any value, knowing nothing of what is checked.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// The generator for a test. `SEED=N` picks another seed.
pub fn seeded() -> ChaCha8Rng {
    let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    println!("seed {seed}");
    ChaCha8Rng::seed_from_u64(seed)
}

/// Each part of `value`, with its pointer and the name of the field that holds it.
fn parts(value: &Value, (pointer, name): (String, String), out: &mut Vec<(String, String)>) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(k, v)| parts(v, (format!("{pointer}/{k}"), k.clone()), out));
        }
        Value::Array(items) => (items.iter().enumerate()).for_each(|(n, item)| {
            parts(item, (format!("{pointer}/{n}"), format!("{name}[]")), out)
        }),
        _ => {}
    }
    out.push((pointer, name));
}

/// The values that each field has in some samples.
#[derive(Default)]
pub struct Mutator(BTreeMap<String, Vec<Value>>);

impl Mutator {
    pub fn learn(&mut self, sample: &impl Serialize) {
        let (value, mut all) = (json!(sample), Vec::new());
        parts(&value, Default::default(), &mut all);
        for (pointer, name) in all {
            let (known, part) = (self.0.entry(name).or_default(), value.pointer(&pointer).unwrap());
            known.extend(Some(part.clone()).filter(|part| !known.contains(part)));
        }
    }

    /// `None` if the change made no value of this type, or no change.
    pub fn mutate<T: Serialize + DeserializeOwned>(
        &self,
        value: &T,
        random: &mut ChaCha8Rng,
    ) -> Option<T> {
        let (mut value, mut all) = (json!(value), Vec::new());
        parts(&value, Default::default(), &mut all);
        // Each name is as likely as any other, however many fields have it.
        let names: std::collections::BTreeSet<_> = all.iter().map(|part| &part.1).collect();
        let name = names.into_iter().filter(|name| !name.is_empty()).choose(random)?;
        let (pointer, _) = all.iter().filter(|part| part.1 == *name).choose(random)?;
        let old = value.pointer(pointer)?.clone();
        let new = self.other(name, &old, random).filter(|new| *new != old)?;
        *value.pointer_mut(pointer)? = new.clone();
        // A good liar keeps to its story.
        if random.random() {
            let is_same = |part: &&(String, String)| value.pointer(&part.0) == Some(&old);
            let other = all.iter().filter(is_same).choose(random).map(|part| &part.1);
            for (pointer, _) in all.iter().filter(|part| Some(&part.1) == other) {
                if let Some(part) = value.pointer_mut(pointer).filter(|part| **part == old) {
                    *part = new.clone();
                }
            }
        }
        serde_json::from_value(value).ok()
    }

    fn other(&self, name: &str, old: &Value, random: &mut ChaCha8Rng) -> Option<Value> {
        let seen = self.0.get(name)?.choose(random)?.clone();
        Some(match (old, random.random_range(0..4)) {
            (Value::Bool(old), _) => json!(!old),
            (Value::Number(old), 0) => json!(old.as_u64()?.checked_add(1)?),
            (Value::Number(old), 1) => json!(old.as_u64()?.checked_sub(1)?),
            (Value::Array(items), way @ 0..=2) => {
                let (mut items, at) = (items.clone(), random.random_range(0..items.len().max(1)));
                match way {
                    0 => items.push(items.get(at).cloned().unwrap_or(json!(0))),
                    1 => items.push(seen.as_array()?.choose(random)?.clone()),
                    _ => drop(items.drain(at..items.len().min(at + 1))),
                }
                items.into()
            }
            (Value::Object(_), 0) => Value::Null,
            _ => seen,
        })
    }
}
