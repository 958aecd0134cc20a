//! The connection that reads a backup's snapshot, and what it does when a read fails or its node goes.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use lg_client::Client;
use lg_reflect::TableColumns;
use lg_types::{SqlState, error};

use crate::references::{self, Numbers};
use crate::snapshot::BEGIN;
use crate::source::Source;
use crate::state_of;

const TRIES: usize = 100;
/// Between tries. In all they outlast a restart of the whole cluster.
const PAUSE: Duration = Duration::from_secs(1);

/// A scan does not survive a lost or overloaded node.
const FAIL_A_READ: [SqlState; 3] =
    [SqlState::OUT_OF_MEMORY, SqlState::INSUFFICIENT_RESOURCES, SqlState::SYSTEM_ERROR];
pub const END_A_SESSION: [SqlState; 3] =
    [SqlState::CONNECTION_FAILURE, SqlState::ADMIN_SHUTDOWN, SqlState::CANNOT_CONNECT_NOW];

/// Whether the snapshot may have survived it.
pub fn is_fault(error: &anyhow::Error) -> bool {
    state_of(error).is_some_and(|state| FAIL_A_READ.contains(&state) || END_A_SESSION.contains(&state))
}

/// Counts failures in a row.
#[derive(Default)]
pub struct Tries(usize);

impl Tries {
    /// Fails with `cause` if none is left.
    pub async fn pause(&mut self, what_next: &str, cause: anyhow::Error) -> Result<()> {
        self.0 += 1;
        if self.0 >= TRIES {
            return Err(cause);
        }
        eprintln!("{what_next}: {cause:#}");
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }

    pub fn are_spent(&self) -> bool {
        self.0 >= TRIES
    }
}

pub struct Reader<'a> {
    source: &'a mut Source,
    client: Client,
    state: State,
    at: i64,
    /// As the snapshot has them, and as the present transaction does.
    original: Definitions,
    present: Definitions,
}

enum State {
    Ready,
    Failed,
    Ended,
}

#[derive(Clone)]
struct Definitions {
    /// For each table, a name for its storage and layout.
    storage: HashMap<String, String>,
    numbers: Numbers,
}

/// In a transaction, which takes over the snapshot `earlier` if one is given. Returns the snapshot's time.
async fn keep(client: &mut Client, earlier: Option<i64>) -> Result<(i64, Definitions)> {
    let earlier = earlier.map_or("NULL".into(), |at| at.to_string());
    let at = client.run(&format!("SELECT leasegrid_keep_snapshot({earlier})")).await?.only_row()?.get(0)?;
    let all = "SELECT name, leasegrid_storage(name) FROM (SELECT leasegrid_label(relnamespace, relname::text) AS name
        FROM pg_catalog.pg_class WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relnamespace <> 11) tables";
    let entry = |row: &lg_client::Row| Ok((row.get(0)?, row.get(1)?));
    let storage = client.run(all).await?.rows.iter().map(entry).collect::<Result<_>>()?;
    let numbers = references::numbers(client).await?;
    client.run("SAVEPOINT reading").await?;
    Ok((at, Definitions { storage, numbers }))
}

impl<'a> Reader<'a> {
    /// `client` has the snapshot.
    pub async fn new(source: &'a mut Source, mut client: Client) -> Result<Reader<'a>> {
        let (at, original) = keep(&mut client, None).await?;
        Ok(Reader { source, client, state: State::Ready, at, present: original.clone(), original })
    }

    pub fn note_progress(&mut self) {
        self.source.note_progress();
    }

    pub fn into_numbers(self) -> Numbers {
        self.original.numbers
    }

    /// A connection on which `table` can be read at the snapshot.
    pub async fn client_for(&mut self, table: &TableColumns) -> Result<&mut Client> {
        match self.state {
            State::Ready => {}
            State::Failed => drop(self.client.run("ROLLBACK TO reading").await?),
            State::Ended => {
                let mut client = self.source.connect().await?;
                client.run(BEGIN).await?;
                (_, self.present) = keep(&mut client, Some(self.at)).await?;
                self.client = client;
            }
        }
        self.state = State::Ready;
        // Another transaction has a later catalog, in which a table that was emptied would seem always to have been so.
        let (then, now) = (&self.original, &self.present);
        let has_names = table.columns.iter().any(|(_, ty)| references::are_in(ty));
        if now.storage.get(&table.name) != then.storage.get(&table.name)
            || has_names && then.numbers.iter().any(|(name, number)| now.numbers.get(name) != Some(number))
        {
            Err(error!(SERIALIZATION_FAILURE, "it was changed after the backup began"))?;
        }
        Ok(&mut self.client)
    }

    /// Ends the transaction. Returns a connection to a node that has heard from every tablet's owner since the snapshot.
    pub async fn finish(&mut self) -> Result<&mut Client> {
        if !matches!(std::mem::replace(&mut self.state, State::Ended), State::Ready) {
            self.client = self.source.connect().await?;
            self.client.run(&format!("{BEGIN}; SELECT 1")).await?;
        }
        self.client.run("COMMIT").await?;
        Ok(&mut self.client)
    }

    /// Gets ready for another try, or fails with `cause` if that cannot help.
    pub async fn recover(&mut self, tries: &mut Tries, what_next: &str, cause: anyhow::Error) -> Result<()> {
        let Some(state) = state_of(&cause).filter(|_| is_fault(&cause)) else { return Err(cause) };
        if state == SqlState::CONNECTION_FAILURE {
            self.source.note_broken_connection(&cause);
        }
        if END_A_SESSION.contains(&state) {
            self.state = State::Ended;
        } else if let State::Ready = self.state {
            self.state = State::Failed;
        }
        tries.pause(what_next, cause).await
    }
}
