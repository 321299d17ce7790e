//! Writes the calls' types as TypeScript.

use std::collections::BTreeMap;
use ts_rs::{Config, TS, TypeVisitor};

const HEAD: &str = "// Written by `UPDATE_TYPES=1 cargo test -p harbourline-calls`. Do not edit.

/** Leaving a `for await` loop ends it, and so does `stop()`. An error is thrown, and ends it too. */
export interface Stream<T> extends AsyncIterableIterator<T> {
  /** Resolves once it has begun, so that it misses nothing which happens afterwards. */
  readonly ready: Promise<void>;
  stop(): void;
}
";

#[derive(Default)]
pub struct Writer {
    types: BTreeMap<String, String>,
    interfaces: Vec<String>,
}

/// Times, heights and counts all fit a double.
fn config() -> Config {
    Config::new().with_large_int("number")
}

impl TypeVisitor for Writer {
    fn visit<T: TS + 'static + ?Sized>(&mut self) {
        self.declare::<T>();
    }
}

impl Writer {
    pub fn declare<T: TS + 'static + ?Sized>(&mut self) {
        if T::output_path().is_some() {
            let text = format!("{}export {}\n", T::docs().unwrap_or_default(), T::decl(&config()));
            match self.types.insert(T::ident(&config()), text.clone()) {
                Some(earlier) => return assert_eq!(earlier, text, "two types have one name"),
                None => T::visit_dependencies(self),
            }
        }
        T::visit_generics(self);
    }

    pub fn open(&mut self, interface: &str) {
        self.interfaces.push(format!("export interface {interface} {{\n"));
    }

    pub fn method<P: TS + 'static, R: TS + 'static>(
        &mut self,
        docs: &[&str],
        name: &str,
        wrapper: &str,
    ) {
        self.declare::<P>();
        self.declare::<R>();
        let (params, result) = (P::name(&config()), R::name(&config()));
        let fields = P::inline(&config());
        let is_required = |line: &str| {
            let mut before = line.split(':').rev().skip(1);
            !line.trim_start().starts_with(['/', '*']) && before.any(|it| !it.ends_with('?'))
        };
        let mark = if fields.lines().any(is_required) { "" } else { "?" };
        let text = self.interfaces.last_mut().expect("an interface is open");
        if !docs.is_empty() {
            *text += &format!("  /**{} */\n", docs.concat());
        }
        *text += &format!("  {name}(params{mark}: {params}): {wrapper}<{result}>;\n");
    }

    pub fn text(&self) -> String {
        let interfaces = self.interfaces.iter().map(|it| format!("{it}}}\n"));
        let parts =
            [HEAD.to_owned()].into_iter().chain(interfaces).chain(self.types.values().cloned());
        let text = Vec::from_iter(parts).join("\n");
        text.lines().map(|line| format!("{}\n", line.trim_end())).collect()
    }
}
