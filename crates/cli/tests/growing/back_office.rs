//! Memos, and the export of all balances (O16, A11).

use super::*;

#[test]
fn an_auditor_exports_balances_amid_trades_and_no_change_to_the_file_verifies() {
    let mut network = Network::found(17583);
    let [auditor, payee] = ["auditor", "payee"]
        .map(|key| network.ok(&format!("key new --key {key}")).trim().to_owned());
    for name in founders() {
        fs::remove_file(network.path(&name).join("node.toml")).unwrap();
        network.ok(&format!("member config {name} --genesis genesis.json --auditor {auditor}"));
    }
    network.start_all();
    let export = |file: &str| format!("export {file} --asset EUR --key auditor");
    network.fails(&export("idle.csv --accounts network.toml"), "give --accounts");
    network.ok(&export("idle.csv"));

    let pay = |memo| format!("transfer EUR 12.5 {payee} --memo {memo} --key buyer --json");
    network.fails(&pay("a;b"), "no semicolon");
    assert_eq!(network.json(&pay("=1+1,\"<b>"))["memo"], "=1+1,\"<b>");
    network.while_trading(|| {
        let then = network.json(&export("now.csv --json"))["balances"][0]["as_of"].take();
        network.ok(&pay("007"));
        network.ok(&export(&format!("then.csv --at {}", then.as_str().unwrap())));
    });
    network.fails(&export("later.csv --at 2100-01-01"), "time is only");
    network.fails("export all.csv --asset EUR --key buyer", "private");
    let [now, then] =
        ["now.csv", "then.csv"].map(|it| fs::read_to_string(network.path(it)).unwrap());
    let is_balance = |line: &&str| line.ends_with(',');
    assert!(now.lines().filter(is_balance).eq(then.lines().filter(is_balance)));
    assert!(network.ok("verify then.csv --offline").contains("100000.00"));

    let row = then.lines().find(|line| line.ends_with(&format!("{payee},12.50,"))).unwrap();
    let time = row.split(',').next().unwrap();
    for (from, to) in [
        (",12.50,", ",12.51,"),
        (row, ""),
        (&payee, &auditor),
        (time, "2020-01-01T00:00:00Z"),
        (time, "2100-01-01T00:00:00Z"),
    ] {
        fs::write(network.path("changed.csv"), then.replace(from, to)).unwrap();
        network.fails("verify changed.csv --offline", "does not verify");
    }

    network.ok("statement payee.csv --key payee");
    network.ok("verify payee.csv --offline");
    let statement = fs::read_to_string(network.path("payee.csv")).unwrap();
    assert!(statement.contains(r#","memo: =1+1,""<b>","#) && statement.contains(",memo: 007,"));
}
