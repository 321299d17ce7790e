//! The actions that this process has sent. Whatever ends it, the trader learns their ids.

use super::report::Report;
use harbourline_console::eprintln;
use harbourline_types::ActionId;
use serde_json::json;
use std::sync::Mutex;
use tokio::signal::unix::{SignalKind, signal};

struct Sent {
    /// Those whose outcome has not been reported.
    ids: Vec<ActionId>,
    as_json: bool,
}

static SENT: Mutex<Sent> = Mutex::new(Sent { ids: Vec::new(), as_json: false });

fn sent() -> std::sync::MutexGuard<'static, Sent> {
    SENT.lock().expect("nothing panics while it holds this")
}

pub fn note(id: ActionId, as_json: bool) {
    let mut sent = sent();
    sent.ids.push(id);
    sent.as_json = as_json;
}

/// Prints a result. Once something has been sent, the exit status says what that did, so a result
/// that cannot be written goes to stderr and is no failure.
pub fn report(report: Report, as_json: bool) -> anyhow::Result<()> {
    let has_acted = !std::mem::take(&mut sent().ids).is_empty();
    match report.print(as_json) {
        Err(error) if has_acted => {
            eprintln!(
                "warning: cannot write the result ({error}), which is:\n{}",
                report.form(as_json)
            );
            Ok(())
        }
        other => other,
    }
}

/// Starts to catch the signals that would end the process. The future gives the exit status for
/// the first that comes.
pub fn interruption() -> std::io::Result<impl Future<Output = i32>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
    let (mut interrupt, mut terminate) = (signal(kinds[0])?, signal(kinds[1])?);
    Ok(async move {
        let kind = tokio::select! {
            _ = interrupt.recv() => kinds[0],
            _ = terminate.recv() => kinds[1],
        };
        128 + kind.as_raw_value()
    })
}

/// Says what is left under way.
pub fn report_interruption() {
    let Sent { ids, as_json } = &*sent();
    let ids: Vec<_> = ids.iter().map(ActionId::to_string).collect();
    let Some(last) = ids.last() else { return };
    if *as_json {
        let json = json!({ "status": "unresolved", "id": last, "ids": ids, "might_run": true });
        drop(Report::new("", json).print(true));
    }
    eprintln!("interrupted, but what was sent may have run or may yet. Ask what became of it:");
    ids.iter().for_each(|id| eprintln!("  harbourline fate {id}"));
}
