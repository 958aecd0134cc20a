//! Opens the transaction that a backup reads, with the definitions and sequences of the same moment.

use std::collections::HashMap;

use anyhow::Result;
use lg_client::Client;
use lg_reflect::Script;
use lg_types::{SqlState, error};
use lg_value::quote_literal;

use crate::definitions;

pub const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

pub struct Snapshot {
    pub script: Script,
    /// For each of the script's sequences, as the manifest has them.
    pub sequence_values: Vec<Option<i64>>,
    pub sequence_restarts: Vec<Option<i64>>,
}

/// Each sequence, by its name as SQL writes it.
type Sequences = HashMap<String, Sequence>;

#[derive(PartialEq)]
struct Sequence {
    oid: u32,
    increment: i64,
    start: i64,
    limits: [i64; 2],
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
    /// it, and `witness` must find the same definitions, and no sequence set back. Reading many sequences takes
    /// long, so meanwhile only they need stay as they are.
    pub async fn open(client: &mut Client, witness: &mut Client) -> Result<Snapshot> {
        let earlier = latest_sequences(witness).await?;
        let before = positions(witness, &earlier).await?;
        client.run(BEGIN).await?;
        // The first statement pins the catalog, and then takes the snapshot.
        let script = definitions(client).await?;
        witness.run(BEGIN).await?;
        let is_same = definitions(witness).await? == script;
        witness.run("COMMIT").await?;
        let own = sequences(client).await?;
        let after = positions(witness, &own).await?;
        let later = latest_sequences(witness).await?;
        let is_steady = is_same
            && script
                .sequences
                .iter()
                .all(|(name, _)| after.contains_key(name) && later.get(name) == own.get(name))
            && before.iter().all(|(name, old)| after.get(name).is_none_or(|new| !new.is_behind(*old)));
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

async fn sequences(client: &mut Client) -> Result<Sequences> {
    let all =
        "SELECT leasegrid_label(relnamespace, relname::text), oid, seqincrement, seqstart, seqmin, seqmax
        FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid WHERE relpersistence = 'p'";
    let sequence = |row: &lg_client::Row| {
        let limits = [row.get(4)?, row.get(5)?];
        let sequence = Sequence { oid: row.get(1)?, increment: row.get(2)?, start: row.get(3)?, limits };
        Ok((Script::sequence_name(&row.get::<String>(0)?), sequence))
    };
    client.run(all).await?.rows.iter().map(sequence).collect()
}

/// In a transaction like the backup's, since that begins with the latest catalog.
async fn latest_sequences(client: &mut Client) -> Result<Sequences> {
    client.run(BEGIN).await?;
    let all = sequences(client).await?;
    client.run("COMMIT").await?;
    Ok(all)
}

/// Of those that still exist.
async fn positions(client: &mut Client, sequences: &Sequences) -> Result<HashMap<String, Position>> {
    let mut found = HashMap::new();
    for (name, &Sequence { increment, start, .. }) in sequences {
        let text = quote_literal(name);
        let ask = format!("SELECT pg_sequence_last_value({text}), leasegrid_sequence_next({text})");
        let answer = match client.run(&ask).await {
            Err(gone) if [SqlState::UNDEFINED_TABLE, SqlState::WRONG_OBJECT_TYPE].contains(&gone.state) => {
                continue;
            }
            answer => answer?,
        };
        let row = answer.only_row()?;
        let value = |at| row.text(at).map(str::parse).transpose();
        found.insert(name.clone(), Position { last: value(0)?, next: value(1)?, increment, start });
    }
    Ok(found)
}
