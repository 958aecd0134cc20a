//! Each key's tokens strictly increase, and no stale holder's write is ever saved.

use super::{Record, Verdict, ensure};
use crate::history::Kind;

pub(super) fn check(record: &Record) -> Verdict {
    for op in record.ops.iter().filter(|op| op.kind == Kind::StaleWrite) {
        ensure!(op.succeeded().is_none(), "write {} was saved, though its lease's storage was gone", op.id);
    }
    for (low, high, register) in record.lease_pairs() {
        let (earlier, later) = (low.acquire.id, high.acquire.id);
        ensure!(low.token < high.token, "acquires {earlier} and {later} got the same token");
        ensure!(
            low.acquire.invoked < high.granted,
            "acquire {earlier} began after {later} was granted, but got a lower token"
        );
        for (write, position) in low.uses.iter().filter_map(|op| Some((op, record.position(op, register)?))) {
            let stale =
                format_args!("write {} under lease {earlier} was saved to register {register}", write.id);
            ensure!(write.invoked < high.granted, "{stale}, though it began after lease {later} was granted");
            for reader in &high.uses {
                let missed = reader.seen_of(register).is_some_and(|seen| seen <= position);
                // A transaction's snapshot may be older than its lease, but then it must not commit.
                ensure!(
                    !missed || reader.succeeded().is_none(),
                    "{stale} after op {} had read it under lease {later}",
                    reader.id
                );
            }
        }
    }
    Ok(())
}
