use super::model::{Flood, Outcome, Pattern, STEP};

fn all_to_all() -> Flood {
    Flood::new(Pattern::AllToAll, 1000.0, 0)
}

#[test]
fn every_pattern_fills_its_links_and_queues_for_under_10_ms() {
    for pattern in [Pattern::AllToAll, Pattern::Incast, Pattern::FanOut] {
        for mbit_s in [100.0, 1000.0] {
            for (round_trip, least) in [(0, 0.85), (2000, 0.85), (20_000, 0.7)] {
                let Outcome { delay, used, .. } = Flood::new(pattern, mbit_s, round_trip).run();
                let case = format!("{pattern:?} at {mbit_s} Mbit/s and {round_trip} µs");
                assert!(delay < 10_000 && used >= least, "{case}: {delay} µs, {used}");
            }
        }
    }
}

#[test]
fn waiting_for_a_processor_does_not_pass_for_a_queue() {
    let Outcome { delay, used, .. } = Flood { wake_every: 4000, ..all_to_all() }.run();
    assert!(delay <= 16_000 && used >= 0.75, "{delay} µs, {used}");
}

#[test]
fn delay_that_is_not_of_its_making_does_not_starve_bulk() {
    let Outcome { delay, used, .. } = Flood { noise: 4000, round_trip: 1000, ..all_to_all() }.run();
    assert!(delay <= 2 * 4000 + 10_000 && used >= 0.3, "{delay} µs, {used}");
}

#[test]
fn a_node_that_serves_updates_keeps_a_short_queue_and_still_uses_its_link() {
    for (wake_every, least) in [(STEP, 0.8), (1000, 0.75), (2000, 0.7), (4000, 0.5)] {
        let Outcome { delay, used, .. } = Flood { is_serving: true, wake_every, ..all_to_all() }.run();
        assert!(
            delay <= 2000 + 2 * wake_every && used >= least,
            "turns of {wake_every} µs: {delay} µs, {used}"
        );
    }
}

#[test]
fn beside_updates_bulk_takes_most_of_what_they_leave_and_adds_little_to_their_queues() {
    for wake_every in [500, 1000, 2000, 4000] {
        let flood =
            Flood { is_serving: true, small: 0.3, wake_every, work: wake_every * 7 / 10, ..all_to_all() };
        let Outcome { queueing, paced: [_, bulk], .. } = flood.run();
        assert!(
            queueing <= 500 + wake_every / 4 && bulk >= 0.45,
            "turns of {wake_every} µs: {queueing} µs, {bulk}"
        );
    }
}

#[test]
fn large_rows_go_before_queries() {
    for (is_serving, round_trip) in [(false, 0), (true, 0), (false, 2000)] {
        let slow = Flood::new(Pattern::AllToAll, 200.0, round_trip);
        let outcome = Flood { is_serving, large: (0.3, 32_000), ..slow }.run();
        assert!(
            outcome.large_delay <= 30_000 && outcome.delay < 10_000 && outcome.used >= 0.7,
            "{outcome:?}"
        );
    }
}

#[test]
fn writers_who_want_the_whole_link_get_most_of_it_and_queries_keep_a_part() {
    for (mbit_s, round_trip) in [(200.0, 0), (200.0, 2000), (1000.0, 20_000)] {
        let outcome =
            Flood { large: (2.0, 32_000), ..Flood::new(Pattern::AllToAll, mbit_s, round_trip) }.run();
        assert!(
            outcome.paced[0] >= 0.55 && outcome.paced[1] >= 0.07 && outcome.delay < 10_000,
            "{outcome:?}"
        );
    }
}

#[test]
fn small_writes_that_delay_has_gathered_into_batches_keep_their_rate() {
    let (large, batched_from) = ((0.03, 32_000), Some(2_000_000));
    let outcome =
        Flood { is_serving: true, noise: 40_000, small: 0.04, large, batched_from, ..all_to_all() }.run();
    assert!(outcome.large_delay < 1_000_000 && outcome.paced[0] >= 0.016, "{outcome:?}");
}

#[test]
fn a_queue_that_is_not_of_its_making_does_not_stall_a_large_write_among_small_ones() {
    let large = (0.005, 50_000);
    let outcome = Flood { is_serving: true, noise: 12_000, small: 0.03, large, ..all_to_all() }.run();
    assert!(outcome.large_delay < 150_000, "{outcome:?}");
}

#[test]
fn a_long_load_among_small_writes_keeps_no_queue_and_leaves_queries_their_part() {
    let slow = Flood::new(Pattern::AllToAll, 100.0, 0);
    let outcome = Flood { is_serving: true, small: 0.3, large: (2.0, 32_000), ..slow }.run();
    assert!(outcome.delay < 10_000 && outcome.paced[1] >= 0.07, "{outcome:?}");
}

#[test]
fn late_packets_at_one_machine_leave_the_slowest_pair_a_tenth_of_its_share() {
    check_late_packets(0.1, 0.1);
}

#[test]
#[should_panic(expected = "the slowest pair")] // A known issue.
fn late_packets_at_one_machine_leave_the_slowest_pair_about_half_its_share() {
    check_late_packets(0.5, 0.4);
}

fn check_late_packets(least_alone: f64, least_serving: f64) {
    let serving = Flood { is_serving: true, small: 0.05, wake_every: 500, work: 350, ..all_to_all() };
    let cases = [
        (Flood { machines: 24, ..all_to_all() }, 20_000),
        (Flood { machines: 24, mbit_s: 200.0, ..all_to_all() }, 20_000),
        (Flood { machines: 24, ..serving }, 20_000),
        (all_to_all(), 10_000),
        (all_to_all(), 30_000),
    ];
    for (flood, jitter) in cases {
        let Outcome { slowest, used, delay, .. } = Flood { jitter, ..flood }.run();
        assert!(used > 0.8 && delay < jitter + 4000, "{flood:?}: {used}, {delay} µs");
        let least = if flood.is_serving { least_serving } else { least_alone };
        assert!(slowest > least, "{flood:?}: the slowest pair has {slowest}");
    }
}

#[test]
fn links_that_turn_slower_do_not_pass_for_late_ones() {
    for (slowed, longest) in
        [((1, 0.5), 10_000), ((8, 0.4), 10_000), ((1, 0.1), 100_000), ((8, 0.1), 100_000)]
    {
        let Outcome { delay, .. } = Flood { slowed, ..all_to_all() }.run();
        assert!(delay < longest, "{slowed:?}: {delay} µs");
    }
}

#[test]
fn a_late_link_that_turns_far_slower_keeps_the_renewals_bound() {
    let flood = Flood { jitter: 20_000, slowed: (1, 0.02), slowed_from: 3_000_000, ..all_to_all() };
    let Outcome { delay, .. } = flood.run();
    assert!(delay < 200_000, "renewals took {delay} µs");
}

#[test]
fn links_that_have_always_had_jitter_are_still_filled() {
    let long = Flood { all_jitter: true, round_trip: 10_000, ..all_to_all() };
    for (flood, least) in [
        (Flood { jitter: 3000, ..long }, 0.6),
        (Flood { jitter: 8000, ..long }, 0.5),
        (Flood { jitter: 8000, mbit_s: 100.0, ..long }, 0.6),
        (Flood { jitter: 8000, is_serving: true, ..long }, 0.2),
    ] {
        let Outcome { used, delay, .. } = flood.run();
        assert!(used > least && delay < 2 * flood.jitter + 15_000, "{flood:?}: {used}, {delay} µs");
    }
}
