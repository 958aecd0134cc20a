//! Counts the packets of appends and confirmations, for one owner whose stores answer after fixed, simulated times.

use std::collections::{BTreeMap, VecDeque};

use lg_types::{BootId, Epoch, Key, TableId, TabletId};
use parking_lot::Mutex;

use super::*;

const STEP: Duration = Duration::from_micros(50);
const ROUND_TRIP: Duration = Duration::from_micros(300);
const SAVE: Duration = Duration::from_micros(1500);

#[derive(Default)]
struct Outcome {
    /// Requests for confirmation that left without an append to the same store.
    lone: usize,
    shared: usize,
    appends: usize,
    waits: Vec<Duration>,
}

/// One second, with so many saves and as many reads.
fn run(rate: f64, saves_packets: bool, save: impl Fn(Duration) -> Duration) -> Outcome {
    run_on_path(rate, saves_packets, save, [ROUND_TRIP, Duration::ZERO])
}

fn run_on_path(
    rate: f64,
    saves_packets: bool,
    save: impl Fn(Duration) -> Duration,
    [round_trip, queue]: [Duration; 2],
) -> Outcome {
    let (mut writer, progress) = (Writer::new(NodeId(1)), Arc::new(Mutex::new(Progress::default())));
    let key = open(&mut writer, progress.clone());
    (writer.saves_packets, writer.departures.round_trip) = (saves_packets, round_trip);
    let (mut rng, start, mut outcome) = (fastrand::Rng::with_seed(1), Instant::now(), Outcome::default());
    let (mut flights, mut tickets) = (BTreeMap::new(), VecDeque::new());
    for now in (0..20_000).map(|step| start + step * STEP) {
        for (_, request) in flights.extract_if(..(now, u64::MAX), |_, _| true) {
            writer.on_answer(request, Ok(Vec::new()), now);
        }
        let mut arrives = || now > start + SAVE && rng.f64() < rate * STEP.as_secs_f64();
        if arrives() {
            writer.touch(key).0.append("a row".into(), &[]);
        }
        tickets.extend(arrives().then(|| (writer.touch(key).0.confirm(), now)));
        let mut actions = Actions::default();
        writer.poll(now, &mut actions);
        actions.reports.iter().for_each(|(observer, progress)| observer(progress));
        outcome.appends += actions.appends.len();
        for (_, request, _) in &actions.appends {
            flights.insert((now + save(now - start), request.serial), *request);
        }
        for (store, request, _) in &actions.confirms {
            flights.insert((now + round_trip + queue, request.serial), *request);
            let is_shared = actions.appends.iter().any(|(to, ..)| to == store);
            let count = if is_shared { &mut outcome.shared } else { &mut outcome.lone };
            *count += usize::from(*store != writer.node);
        }
        while let Some((_, taken)) = tickets.pop_front_if(|(ticket, _)| *ticket <= progress.lock().confirmed)
        {
            outcome.waits.push(now - taken);
        }
    }
    outcome
}

fn open(writer: &mut Writer, progress: Arc<Mutex<Progress>>) -> u64 {
    let members = (1..=8).map(|node| Member { node: NodeId(node), boot: BootId(1) }).collect();
    let (reference, map) = (LogRef { epoch: Epoch(1), members, ..LogRef::default() }, ClusterMap::default());
    let origin = Origin { table: TableId(1), start: Key::default(), map_version: 1, parent: None };
    let observer = Arc::new(move |new: &Progress| progress.lock().clone_from(new));
    let key =
        writer.create(LogId { tablet: TabletId(1), epoch: Epoch(1) }, origin, &reference, &map, observer);
    // An empty map has ended it.
    writer.logs.get_mut(&key).unwrap().monitor = Monitor::new(&reference, &map);
    key
}

#[test]
fn under_load_most_confirmations_share_an_appends_packet() {
    let (apart, together) = (run(3700.0, false, |_| SAVE), run(3700.0, true, |_| SAVE));
    assert!(10 * together.lone < apart.lone, "{} against {}", together.lone, apart.lone);
    assert!(2 * (together.lone + together.shared) < apart.lone + apart.shared);
    assert_eq!(apart.waits.iter().max(), Some(&ROUND_TRIP));
}

#[test]
fn a_confirmation_waits_under_a_millisecond_even_when_every_disk_stalls() {
    let half = Duration::from_millis(500);
    let Outcome { waits, .. } = run(12_000.0, true, |at| if at < half { SAVE } else { 100 * half });
    assert!(waits.len() > 11_500);
    assert!(waits.iter().all(|wait| *wait <= Duration::from_millis(1)));
}

#[test]
fn requests_leave_in_rounds_if_they_queue_and_not_if_their_path_is_long() {
    let delay = Duration::from_millis(8);
    let run = |saves_packets, path| run_on_path(440.0, saves_packets, |_| delay + SAVE, path);
    let [singly, queued, far] =
        [(false, [ROUND_TRIP, delay]), (true, [ROUND_TRIP, delay]), (true, [delay, Duration::ZERO])]
            .map(|(saves_packets, path)| run(saves_packets, path));
    assert!(2 * (queued.appends + queued.lone) < singly.appends + singly.lone);
    assert!(queued.waits.len() > 400 && queued.waits.iter().all(|wait| *wait < 2 * delay + 2 * SAVE));
    assert_eq!(far.appends, run(false, [delay, Duration::ZERO]).appends);
}

#[test]
fn only_an_append_that_hurries_follows_two_unanswered_ones_at_once() {
    let (mut writer, now) = (Writer::new(NodeId(1)), Instant::now());
    let key = open(&mut writer, Arc::default());
    let mut opening = Actions::default();
    writer.poll(now, &mut opening);
    opening.appends.iter().for_each(|(_, request, _)| writer.on_answer(*request, Ok(Vec::new()), now));
    let mut append = |hurries| {
        let mut actions = Actions::default();
        writer.touch(key).0.append("a row".into(), &[]);
        writer.hurries |= hurries;
        writer.poll(now, &mut actions);
        Vec::from_iter(actions.appends.iter().map(|(.., request)| request.hurries))
    };
    assert_eq!([false, false].map(&mut append), [[false; 6]; 2]);
    assert_eq!([false, true, false].map(&mut append), [vec![], vec![true; 6], vec![]]);
}
