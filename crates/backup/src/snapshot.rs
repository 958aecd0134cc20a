//! Opens the transaction that a backup reads, with the definitions and sequences of the same moment.

use std::collections::HashMap;

use anyhow::Result;
use lg_client::Client;
use lg_reflect::Script;
use lg_types::error;
use lg_value::quote_identifier;

use crate::definitions;

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

pub struct Snapshot {
    pub script: Script,
    /// For each of the script's sequences, as the manifest has them.
    pub sequence_values: Vec<Option<i64>>,
    pub sequence_restarts: Vec<Option<i64>>,
}

#[derive(Clone, Copy)]
struct Position {
    last: Option<i64>,
    /// `None` once it has run out.
    next: Option<i64>,
    increment: i64,
    start: i64,
}

impl Position {
    fn is_behind(self, earlier: Position) -> bool {
        let direction = i128::from(earlier.increment.signum());
        let progress = |own: Position| own.next.map_or(i128::MAX, |next| i128::from(next) * direction);
        progress(self) < progress(earlier)
    }

    /// The next value, if it does not follow from the last.
    fn restart(self) -> Option<i64> {
        let follows = self.last.map_or(Some(self.start), |last| last.checked_add(self.increment));
        self.next.filter(|next| Some(*next) != follows)
    }
}

impl Snapshot {
    /// Leaves `client` in the transaction. That keeps its catalog, so later changes do not matter, except
    /// that it fails to read a table which has changed.
    ///
    /// Neither the catalog nor the sequences are read at the snapshot itself. So they are read on both sides of
    /// it, and `witness` must find the same definitions, and no sequence set back.
    pub async fn open(client: &mut Client, witness: &mut Client) -> Result<Snapshot> {
        client.run(BEGIN).await?;
        witness.run(BEGIN).await?;
        let before = positions(witness).await?;
        // The first statement pins the catalog, and then takes the snapshot.
        let script = definitions(client).await?;
        witness.run(&format!("COMMIT; {BEGIN}")).await?;
        let after = positions(witness).await?;
        let is_steady = definitions(witness).await? == script
            && before.iter().all(|(name, old)| after.get(name).is_none_or(|new| !new.is_behind(*old)));
        witness.run("COMMIT").await?;
        if !is_steady {
            Err(error!(
                SERIALIZATION_FAILURE,
                "a definition or sequence was changed just as the backup began"
            ))?;
        }
        let each = |part: fn(Position) -> Option<i64>| {
            script.sequences.iter().map(|(name, _)| part(*after.get(name)?)).collect()
        };
        let (sequence_values, sequence_restarts) = (each(|own| own.last), each(Position::restart));
        Ok(Snapshot { script, sequence_values, sequence_restarts })
    }
}

/// Of each sequence, by its name as SQL writes it.
async fn positions(client: &mut Client) -> Result<HashMap<String, Position>> {
    let all = "SELECT relname, seqincrement, seqstart,
            pg_sequence_last_value(quote_ident(relname)), leasegrid_sequence_next(quote_ident(relname))
        FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid";
    let position = |row: &lg_client::Row| {
        let value = |at| row.text(at).map(str::parse).transpose();
        let position =
            Position { increment: row.get(1)?, start: row.get(2)?, last: value(3)?, next: value(4)? };
        Ok((quote_identifier(&row.get::<String>(0)?), position))
    };
    client.run(all).await?.rows.iter().map(position).collect()
}
