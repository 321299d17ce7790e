//! A data directory passes from one format to the next (V5).

use super::*;
use harbourline_store::{Upgrade, format_of};
use harbourline_types::Rules;

const PREVIOUS: Rules = Rules(Rules::NEWEST.0 - 1);
const NEXT: Rules = Rules(Rules::NEWEST.0 + 1);

fn label(data: &Path, format: Rules) {
    let line = format!("format {format}, network {}, peer {}", Digest::ZERO, PeerId(0));
    let text = format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()));
    fs::write(data.join("identity"), text).unwrap();
}

/// A directory with a log and a checkpoint, as the format before leaves it once it has its rows.
fn exported() -> TempDir {
    let data = tempdir().unwrap();
    let mut disk = open(&data).0;
    disk.write(item(1, 100));
    disk.save(9);
    disk.store.submit(DiskOp::SaveExport(vec![item(7, 50)]));
    disk.store.close();
    shell(data.path(), &format!("mv upgrade/{NEXT} upgrade/{}", Rules::NEWEST));
    shell(data.path(), &format!("touch upgrade/{}/whole", Rules::NEWEST));
    label(data.path(), PREVIOUS);
    data
}

#[test]
fn what_release_6_has_signed_over_is_not_taken() {
    let data = exported();
    label(data.path(), Rules(6));
    Upgrade::to_this(data.path()).sign_over(b"export").unwrap();
    shell(data.path(), "rm upgrade/*/whole");
    assert!(try_open(data.path(), 0).err().unwrap().to_string().contains("has yet to upgrade"));
}

#[test]
fn an_export_is_for_the_latest_format_that_is_named_unless_one_is_signed() {
    let data = tempdir().unwrap();
    let (to, chosen) = (
        |format| Upgrade::to(data.path(), Rules(format)),
        || Upgrade::after(data.path(), Rules(4)),
    );
    assert_eq!(chosen().format(), Rules(5));
    [3, 7, 6].into_iter().for_each(|format| to(format).name().unwrap());
    assert_eq!(chosen().format(), Rules(7));
    to(6).sign_over(b"export").unwrap();
    assert_eq!(chosen().format(), Rules(6));
}

#[test]
fn a_disk_of_another_format_is_refused_untouched() {
    for (format, words) in [(NEXT, "run a newer program"), (PREVIOUS, "has yet to upgrade")] {
        let data = exported();
        label(data.path(), format);
        let refusal = try_open(data.path(), 0).err().unwrap().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert_eq!(format_of(data.path()), Some(format));
        assert!(data.path().join("checkpoints").read_dir().unwrap().next().is_some());
    }
}

#[test]
fn taking_a_disk_over_may_be_cut_short_at_any_step() {
    let steps = [
        "true",
        "mkdir $to/before",
        "mv log $to/before",
        "mv checkpoints $to/before",
        "mv $to/checkpoints .",
    ];
    for done in 1..=steps.len() {
        let data = exported();
        Upgrade::to_this(data.path()).sign_over(b"export").unwrap();
        shell(data.path(), &format!("to=upgrade/{}; {}", Rules::NEWEST, steps[..done].join("; ")));
        for _ in 0..2 {
            let (disk, found) = try_open(data.path(), 0).unwrap();
            disk.store.close();
            let rows = found.checkpoint.unwrap();
            assert_eq!((rows.chunks, rows.manifest.len()), (vec![item(7, 50)], 0), "{done}");
            assert_eq!((found.export.unwrap(), found.damaged), (Bytes::from("export"), false));
            assert!(found.log.iter().all(|(_, entries)| *entries == 0));
        }
        assert_eq!(format_of(data.path()), Some(Rules::NEWEST));
        shell(
            data.path(),
            "ls upgrade/*/before/log/*.log upgrade/*/before/checkpoints/* >/dev/null",
        );
    }
}

#[test]
fn a_directory_whose_label_is_damaged_keeps_its_format() {
    let data = exported();
    fs::write(data.path().join("identity"), "damaged").unwrap();
    for (gone, format) in [("draft", Rules::NEWEST.0), ("format-*", 5), ("chronicle", 4)] {
        shell(data.path(), &format!("rm -rf {gone}"));
        assert_eq!(format_of(data.path()), Some(Rules(format)));
    }
    assert!(try_open(data.path(), 0).err().unwrap().to_string().contains("has yet to upgrade"));
    Upgrade::to_this(data.path()).sign_over(b"export").unwrap();
    assert_eq!(try_open(data.path(), 0).unwrap().1.checkpoint.unwrap().chunks, [item(7, 50)]);
}

#[test]
fn the_first_checkpoint_frees_the_logs_of_every_earlier_format() {
    let data = exported();
    Upgrade::to_this(data.path()).sign_over(b"export").unwrap();
    shell(data.path(), &format!("mkdir -p upgrade/{PREVIOUS}/before/log"));
    let mut disk = open(&data).0;
    let id = harbourline_types::Export::checkpoint_for(Rules::NEWEST) + 1;
    disk.store.submit(DiskOp::StageChunk { id, chunk: item(1, 50) });
    disk.ask(DiskOp::SaveStaged { id, manifest: item(2, 9), log_from: 0 });
    disk.store.close();
    shell(data.path(), "! ls -d upgrade/*/before 2>/dev/null");
}
