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
fn writers() {
    for (mbit_s, round_trip) in [(200.0, 0), (200.0, 2000), (1000.0, 20_000)] {
        for part in [0.1, 0.5, 2.0] {
            println!(
                "{mbit_s} {round_trip} {part} {:.2?}",
                Flood { large: (part, 32_000), ..Flood::new(Pattern::AllToAll, mbit_s, round_trip) }.run()
            );
        }
    }
}

#[test]
fn sweep() {
    let mut line = String::new();
    let mut show = |flood: Flood| {
        let o = flood.run();
        line += &format!(
            " {:2.0}% {:4.2} {:4.1}|",
            o.paced[1] * 100.0,
            o.queueing as f64 / 1e3,
            o.delay as f64 / 1e3
        );
    };
    show(Flood { small: 0.01, ..all_to_all() });
    for small in [0.1, 0.3] {
        for wake_every in [500, 1000, 2000, 4000] {
            show(Flood { is_serving: true, small, wake_every, work: wake_every * 7 / 10, ..all_to_all() });
        }
    }
    for wake_every in [1000, 2000, 4000] {
        show(Flood { is_serving: true, wake_every, ..all_to_all() });
    }
    println!("SWEEP{line}");
}
