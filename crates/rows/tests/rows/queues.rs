//! Short reads from the end of a range where rows are deleted.

use std::collections::BTreeMap;

use fastrand::Rng;
use lg_rows::{Config, Limit, Read, Rows};
use lg_types::{Key, KeyRange, Timestamp};
use lg_value::Value;

use crate::cluster::{Cluster, key};

const JOBS: i64 = 3000;

/// The first rows of `range`, as their keys and second columns, and how many deleted keys were passed for them.
async fn first(
    c: &Cluster,
    range: &KeyRange,
    at: Option<Timestamp>,
    limit: Limit,
) -> (Vec<(Key, Value)>, usize) {
    let (mut found, mut passed, mut rest, mut fetched) = (Vec::new(), 0, Some(range.clone()), None);
    while let Some(unread) = rest.as_ref().filter(|_| found.len() < limit.rows) {
        let limit = Limit { rows: limit.rows - found.len(), ..limit };
        match c.with(&key(0), |rows| rows.read_first(unread, at, limit, fetched.as_ref())).unwrap() {
            Read::Cold(fetch) => fetched = Some(fetch.run().await.unwrap()),
            Read::Ready(page) => {
                found.extend(page.rows.into_iter().map(|(key, row)| (key, row.get(1).unwrap().unwrap())));
                (passed, fetched) = (passed + page.deleted, None);
                rest = page.rest.and_then(|rest| rest.intersect(unread));
            }
        }
    }
    (found, passed)
}

#[tokio::test(start_paused = true)]
async fn workers_see_the_true_first_rows_and_pass_each_deleted_one_only_a_few_times() {
    for seed in 0..4 {
        let (c, mut rng, reverse) =
            (Cluster::start(seed, Config::default()).await, Rng::with_seed(seed), seed % 2 == 1);
        let mut history = BTreeMap::<i64, Vec<(Timestamp, Option<i64>)>>::new();
        let write = |history: &mut BTreeMap<_, Vec<_>>, id: i64, value: Option<i64>| {
            let (at, values) =
                (c.now(), value.map(|value| [Value::Int(id), Value::Int(value), Value::Text("".into())]));
            c.put(id, at, values.as_ref().map(|values| &values[..]));
            history.entry(id).or_default().push((at, value));
        };
        (0..JOBS).for_each(|id| write(&mut history, id, Some(0)));
        let (mut times, mut passed) = (Vec::new(), 0);
        for round in 0..JOBS {
            if round % 700 == 0 {
                c.finish(&key(0), c.with(&key(0), Rows::flush).unwrap()).await.unwrap();
            }
            times.push(c.now());
            // Most read the whole queue as it is, and some a part of it, or as it was.
            let is_odd = rng.u8(..16) == 0;
            let ids =
                if is_odd && rng.bool() { rng.i64(0..JOBS / 2)..rng.i64(JOBS / 2..JOBS) } else { 0..JOBS };
            let at = is_odd.then(|| times[times.len() - 1 - rng.usize(..times.len().min(150))]);
            let limit = Limit { rows: rng.usize(1..20), bytes: rng.usize(..2000), reverse };
            let live = limit.walk(history.range(ids.clone())).filter_map(|(&id, versions)| {
                Some((id, versions.iter().rfind(|(written, _)| at.is_none_or(|at| *written <= at))?.1?))
            });
            let live: Vec<_> = live.take(limit.rows).collect();
            let range =
                KeyRange { start: key(ids.start), end: Some(key(ids.end)).filter(|_| is_odd || seed < 2) };
            let (found, deleted) = first(&c, &range, at, limit).await;
            assert_eq!(
                found,
                Vec::from_iter(live.iter().map(|&(id, value)| (key(id), Value::Int(value)))),
                "seed {seed}"
            );
            passed += if is_odd { 0 } else { deleted };
            if let Some((id, _)) = rng.choice(live).filter(|_| !is_odd) {
                write(&mut history, id, None);
            }
            if rng.u8(..8) == 0 {
                write(&mut history, rng.i64(0..JOBS), Some(round));
            }
        }
        // Passing them all each time would be over a thousand for each job.
        assert!(passed < 10 * JOBS as usize, "seed {seed}: {passed}");
    }
}
