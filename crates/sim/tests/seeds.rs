//! A quick, fixed set of seeds, and the promise that a seed replays.

use std::process::Command;

/// The last line of output, which has the counts.
fn simulate(arguments: &[&str]) -> String {
    // Simulated time can wait for a core. The real clusters of other tests cannot.
    let output = Command::new("nice").arg(env!("CARGO_BIN_EXE_lg-sim")).args(arguments).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}");
    text.lines().last().unwrap().to_owned()
}

fn total_of(name: &str, totals: &str) -> u64 {
    totals.split(' ').find_map(|word| word.strip_prefix(name)).unwrap().parse().unwrap()
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let totals = simulate(&["run", "--count", "400"]);
    for (name, least) in [
        ("faults=", 2000),
        ("splits=", 400),
        ("merges=", 16),
        ("removals=", 20),
        ("loads=", 200),
        ("copies_compared=", 2000),
        ("moved_bytes=", 200_000),
        ("succeeded=", 80_000),
        ("unknown=", 2000),
    ] {
        assert!(total_of(name, &totals) >= least, "the seeds reached too little to mean much: {totals}");
    }
}

#[test]
fn a_log_alone_hides_no_loss_and_keeps_no_stale_write() {
    let totals = simulate(&["run", "--count", "500", "--log-alone"]);
    for (name, least) in [("busy=", 10), ("kept_past_two_losses=", 100), ("stale=", 20), ("stopped=", 40)] {
        assert!(total_of(name, &totals) >= least, "the seeds reached too little to mean much: {totals}");
    }
}

#[test]
fn zones_fail_and_change_and_every_promise_holds() {
    let totals = simulate(&["run", "--count", "500", "--log-alone", "--zones"]);
    for (name, least) in [("deposed=", 30), ("outlasted=", 8), ("zones_survived=", 25)] {
        assert!(total_of(name, &totals) >= least, "the seeds reached too little to mean much: {totals}");
    }
    simulate(&["run", "--count", "30", "--zones"]);
}

#[test]
fn writes_go_on_without_any_one_zone() {
    simulate(&["run", "--count", "4", "--ordeal", "zone-loss"]);
}

#[test]
fn drains_splits_and_merges_lose_no_snapshot() {
    let totals = simulate(&["run", "--count", "30", "--ordeal", "reshaping"]);
    for (name, least) in [("splits=", 300), ("merges=", 30)] {
        assert!(total_of(name, &totals) >= least, "the seeds reached too little to mean much: {totals}");
    }
}

#[test]
fn new_columns_keep_their_values_beside_old_plans() {
    simulate(&["run", "--count", "12", "--ordeal", "columns"]);
}

#[test]
fn a_partial_partition_settles_and_mends() {
    simulate(&["run", "--count", "8", "--ordeal", "partial-partition"]);
}

#[test]
fn starved_nodes_are_not_taken_for_dead() {
    simulate(&["run", "--count", "4", "--ordeal", "starvation"]);
}

#[test]
fn a_slow_node_is_set_aside_once_and_taken_back() {
    simulate(&["run", "--count", "6", "--ordeal", "slow-node"]);
}

#[test]
fn maintenance_holds_a_rebuild_back_and_moves_come_to_rest() {
    simulate(&["run", "--count", "6", "--ordeal", "placement"]);
}

#[test]
fn an_upgrade_among_faults_keeps_every_promise() {
    let totals = simulate(&["run", "--count", "40", "--ordeal", "upgrade"]);
    assert!((5..35).contains(&total_of("finalized=", &totals)), "too few end each way: {totals}");
}

#[test]
fn a_seed_replays_exactly_whatever_it_logs() {
    let histories: Vec<String> = (0..12).map(|seed| simulate(&["seed", &seed.to_string()])).collect();
    for (seed, history) in histories.iter().enumerate() {
        assert_eq!(&simulate(&["seed", &seed.to_string(), "--log", "lg_=debug"]), history, "seed {seed}");
        assert!(!histories[..seed].contains(history), "seed {seed} repeats another");
    }
}
