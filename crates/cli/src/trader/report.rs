//! One result in both of its forms: text, and JSON.

use serde_json::{Value, json};
use std::io::Write;

pub struct Report {
    text: String,
    json: Value,
}

impl Report {
    pub fn new(text: impl ToString, json: Value) -> Report {
        Report { text: text.to_string(), json }
    }

    /// Aligned columns, or a list of objects.
    pub fn table<const N: usize>(
        columns: [&str; N],
        rows: impl Iterator<Item = [String; N]>,
    ) -> Report {
        let rows: Vec<_> = [columns.map(str::to_uppercase)].into_iter().chain(rows).collect();
        let widths: [_; N] =
            std::array::from_fn(|n| rows.iter().map(|row| row[n].chars().count()).max());
        let line = |row: &[String; N]| {
            let cells = row
                .iter()
                .zip(widths)
                .map(|(cell, width)| format!("{cell:0$}  ", width.unwrap_or(0)));
            cells.collect::<String>().trim_end().to_owned()
        };
        let object = |row: &[String; N]| {
            let value = |cell: &String| if cell.is_empty() { Value::Null } else { json!(cell) };
            columns.into_iter().zip(row.iter().map(value)).collect::<Value>()
        };
        let text = rows.iter().map(line).collect::<Vec<_>>().join("\n");
        Report { text, json: rows[1..].iter().map(object).collect() }
    }

    /// Adds a part: its lines below, and its JSON under `key`.
    pub fn with(mut self, key: &str, part: Report) -> Report {
        self.json[key] = part.json;
        if !self.text.is_empty() && !part.text.is_empty() {
            self.text.push('\n');
        }
        self.text += &part.text;
        self
    }

    pub fn indented(self) -> Report {
        Report { text: format!("  {}", self.text), ..self }
    }

    pub fn list(parts: impl Iterator<Item = Report>) -> Report {
        let (lines, values): (Vec<_>, Vec<_>) = parts.map(|part| (part.text, part.json)).unzip();
        Report::new(lines.join("\n"), values.into())
    }

    pub fn form(&self, as_json: bool) -> String {
        // A name in a genesis file must not be able to command the terminal.
        let is_plain = |c: &char| !c.is_control() || *c == '\n';
        if as_json { self.json.to_string() } else { self.text.chars().filter(is_plain).collect() }
    }

    pub fn print(&self, as_json: bool) -> anyhow::Result<()> {
        let text = self.form(as_json);
        if !text.is_empty() {
            // In one write, which a reader such as `head` cannot cut short.
            std::io::stdout().write_all((text + "\n").as_bytes())?;
        }
        Ok(())
    }
}
