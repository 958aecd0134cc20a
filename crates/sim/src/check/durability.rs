//! Every saved write survives, exactly once. An error that says "nothing was saved" is true, and
//! nobody is shown a write that is later lost.

use super::{Record, Verdict, ensure};
use crate::history::Kind;

pub(super) fn check(record: &Record) -> Verdict {
    for (op, row) in record.ops.iter().flat_map(|op| op.seen.iter().map(move |row| (op.id, row))) {
        let fork = row.writes.iter().zip(record.writes_of(row.number())).find(|(seen, other)| seen != other);
        if let Some((seen, other)) = fork {
            return Err(format!(
                "op {op} saw write {seen} of register {}, where others saw {other}",
                row.number()
            ));
        }
    }
    for (&register, writes) in &record.order {
        for (position, &id) in writes.iter().enumerate() {
            let write =
                record.ops.get(id).filter(|op| op.kind == Kind::Write && op.registers.contains(&register));
            let write = write.ok_or(format!("register {register} has write {id}, which nobody sent it"))?;
            ensure!(!write.was_refused(), "write {id} was saved, but failed with {:?}", write.error());
            ensure!(!writes[..position].contains(&id), "write {id} was applied twice to register {register}");
        }
    }
    let Some(last) = record.last_read else { return Ok(()) };
    for asker in record.ops.iter().filter(|op| op.succeeded().is_some()) {
        let Kind::Status { write } = asker.kind else { continue };
        let took_effect = record.position(&record.ops[write], record.ops[write].registers[0]).is_some();
        ensure!(
            asker.found_receipt == took_effect,
            "op {} was told the wrong fate of write {write}",
            asker.id
        );
    }
    for write in record.ops.iter().filter(|op| op.kind == Kind::Write) {
        let was_shown = write.registers.iter().any(|&register| record.position(write, register).is_some());
        for &register in write.registers.iter().filter(|_| was_shown || write.succeeded().is_some()) {
            let is_kept = record
                .position(write, register)
                .is_some_and(|position| Some(position) < last.seen_of(register));
            // A last attempt may have been cut short after the last read that succeeded.
            ensure!(
                is_kept || write.invoked > last.invoked,
                "write {} is lost from register {register}",
                write.id
            );
        }
    }
    Ok(())
}
