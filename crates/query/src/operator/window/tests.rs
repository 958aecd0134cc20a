//! Windows whose pages are mostly on disk, against each frame's definition.

use std::ops::Range;

use lg_types::{Host, NodeId};
use lg_value::typing::Typer;
use lg_value::{Context, Expr};

use super::*;
use crate::plan::{Edge, Offset, Reduce};
use crate::spill_disk::SpillDisk;

/// A row has its partition, its sort key, a value, and these.
const AMOUNTS: [i64; 4] = [0, 2, 40, 1500];

fn column(position: usize) -> Expr {
    Expr::column(position, Type::Int8)
}

/// Each with its distance from the current row: in rows, groups or keys, and how far.
fn edges(is_last: bool) -> Vec<(Edge, Option<(usize, i64)>)> {
    let mut edges = vec![(Edge::Unbounded, None)];
    for (nth, behind) in (0..AMOUNTS.len()).flat_map(|nth| [(nth, true), (nth, false)]) {
        let offset = Offset { amount: column(3 + nth), behind };
        let shift =
            Typer::default().call(if behind { "-" } else { "+" }, vec![column(0), column(1)]).unwrap();
        let kinds = [Edge::Rows(offset.clone()), Edge::Groups(offset.clone()), Edge::Range { offset, shift }];
        let distance = if behind { -AMOUNTS[nth] } else { AMOUNTS[nth] } + i64::from(is_last);
        edges.extend(kinds.into_iter().enumerate().map(|(kind, edge)| (edge, Some((kind, distance)))));
    }
    edges
}

#[tokio::test]
async fn partitions_on_disk_give_what_their_frames_define() {
    let (dir, eval) = (tempfile::tempdir().unwrap(), Evaluator { context: Context::default(), system: None });
    let disk = SpillDisk::new(Host::real(NodeId(1)), dir.path().into());
    let types = vec![Type::Int8; 3 + AMOUNTS.len()];
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        // For each row: its partition, its value, and its place in rows, groups and keys.
        let mut made = Vec::new();
        for (partition, rows) in [1, 3, 2600, 70].into_iter().enumerate() {
            let (mut group, mut key, peers) = (0, 0, rng.choice([1, 3, 900]).unwrap());
            for row in 0..rows {
                if row > 0 && rng.usize(..peers) == 0 {
                    (group, key) = (group + 1, key + rng.i64(1..4));
                }
                made.push((partition as i64, rng.i64(-999..999), [row, group, key]));
            }
        }
        let [(first, from), (last, to)] = [false, true].map(|is_last| rng.choice(edges(is_last)).unwrap());
        use WindowFunction::{CumeDist, Last, Lead, Rank};
        let calls = [
            (WindowFunction::Reduce(Reduce::Sum), vec![2], Type::Int8),
            (WindowFunction::Reduce(Reduce::Min), vec![2], Type::Int8),
            (Last, vec![2], Type::Int8),
            (Lead, vec![1, 2, 0], Type::Int8),
            (Rank, vec![], Type::Int8),
            (CumeDist, vec![], Type::Float8),
        ];
        let call = |(function, args, ty): (_, Vec<_>, _)| {
            let (args, frame) = (args.into_iter().map(column).collect(), [first.clone(), last.clone()]);
            (Column::new(0, ty), WindowCall { function, args, filter: None, frame })
        };
        let order = vec![SortKey::ascending(column(1))];
        let window = Window { partition: vec![column(0)], order, calls: calls.map(call).into() };

        let expected = made.chunk_by(|a, b| a.0 == b.0).flat_map(|rows| {
            rows.iter().map(move |&(partition, value, place)| {
                let start =
                    |(kind, by): (usize, i64)| rows.partition_point(|own| own.2[kind] < place[kind] + by);
                let frame: Range<_> = from.map_or(0, start)..to.map_or(rows.len(), start);
                let values = || rows.get(frame.clone()).unwrap_or_default().iter().map(|own| own.1);
                let ahead = usize::try_from(place[0] + value).ok().and_then(|row| rows.get(row));
                let numbers = [
                    values().reduce(|a, b| a + b),
                    values().min(),
                    values().next_back(),
                    Some(ahead.map_or(partition, |own| own.2[2])),
                    Some(start((1, 0)) as i64 + 1),
                ];
                let share = Value::from(start((1, 1)) as f64 / rows.len() as f64);
                Vec::from_iter(
                    numbers.map(|own| own.map_or(Value::Null, Value::Int)).into_iter().chain([share]),
                )
            })
        });

        let row = |&(partition, value, place): &(i64, i64, [i64; 3])| {
            [partition, place[2], value].into_iter().chain(AMOUNTS).map(Value::Int).collect()
        };
        let input = Batch::from_rows(&types, &Vec::from_iter(made.iter().map(row))).unwrap();
        let input = stream::iter(input.chunks(rng.usize(8..40), usize::MAX).map(Ok)).boxed();
        let no_room = Arc::new(GreedyMemoryPool::new(0));
        let mut pages = Pages::new(&types, types.len(), least_resident(&window), no_room, disk.clone());
        let batches: Vec<_> = partitions(&window, &eval, input, &mut pages).try_collect().await.unwrap();
        assert!(pages.spilled_bytes() > 0);
        let results = || window.calls.iter().map(|(column, _)| &column.ty);
        let found = Vec::from_iter(batches.iter().flat_map(|batch| batch.to_rows(results()).unwrap()));
        assert!(found.into_iter().eq(expected), "seed {seed}: from {first:?} to {last:?}");
    }
}
