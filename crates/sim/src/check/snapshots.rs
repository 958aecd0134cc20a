//! A query returns exactly the rows of one consistent snapshot, or fails.

use super::{Record, Verdict, ensure};
use crate::history::{Kind, Op};
use crate::table::Register;

pub(super) fn check(record: &Record) -> Verdict {
    let reads = || record.ops.iter().filter(|op| op.succeeded().is_some());
    for op in reads().filter(|op| matches!(op.kind, Kind::Read | Kind::Snapshot | Kind::Write)) {
        let (mut got, mut wanted) =
            (op.seen.iter().map(Register::number).collect::<Vec<_>>(), op.registers.clone());
        got.sort_unstable();
        wanted.sort_unstable();
        ensure!(got == wanted, "op {} asked for registers {wanted:?}, and got {got:?}", op.id);
    }
    let mut snapshots: Vec<&Op> = reads().filter(|op| op.kind == Kind::Snapshot).collect();
    for op in &snapshots {
        let total: i64 = op.seen.iter().map(|row| row.balance).sum();
        ensure!(total == 0, "the balances in snapshot {} add up to {total}", op.id);
        let mut shown = vec![0; record.ops.len()];
        op.seen
            .iter()
            .flat_map(|row| &row.writes)
            .for_each(|&write| shown.get_mut(write).into_iter().for_each(|count| *count += 1));
        if let Some(write) =
            record.ops.iter().find(|write| ![0, write.registers.len()].contains(&shown[write.id]))
        {
            return Err(format!("snapshot {} has only a part of write {}", op.id, write.id));
        }
    }
    // All are cuts of one history, so of any two, one has everything that the other has.
    snapshots.sort_by_key(|op| op.seen.iter().map(|row| row.writes.len()).sum::<usize>());
    for (older, newer) in snapshots.iter().zip(snapshots.iter().skip(1)) {
        let is_within =
            older.registers.iter().all(|&register| older.seen_of(register) <= newer.seen_of(register));
        ensure!(is_within, "snapshots {} and {} each have a write that the other lacks", older.id, newer.id);
    }
    Ok(())
}
