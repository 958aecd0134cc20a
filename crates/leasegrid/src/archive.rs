//! The `archive` commands.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use lg_backup::archive::{self, Choice, Location, Nodes, Point};
use lg_types::{Timestamp, say};

use crate::backup::{Target, TokenArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a backup. It copies only what the archive lacks, so after a failure, run it again
    Backup(CopyArgs),
    /// Archive every commit within seconds, for as long as it runs, so that any moment can be restored
    Follow {
        #[command(flatten)]
        copy: CopyArgs,
        /// How long the cluster keeps its changes, and so for how long this command may be away
        #[arg(long, value_name = "MINUTES", default_value = "60", value_parser = clap::value_parser!(u64).range(1..=7 * 24 * 60))]
        keep_minutes: u64,
    },
    /// End `follow` for good: the cluster no longer keeps changes for its archive
    Stop {
        /// The archive, which must learn that it no longer knows how far tokens have got
        #[arg(required_unless_present = "archive_is_gone")]
        archive: Option<String>,
        /// Do without it. Should it turn up again, restore from it only with --highest-token
        #[arg(long, conflicts_with = "archive")]
        archive_is_gone: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Restore the latest moment into a cluster that has none of its tables, or one table into any. It is all or nothing
    Restore {
        #[command(flatten)]
        copy: CopyArgs,
        /// Restore just this backup instead
        #[arg(long, value_name = "NUMBER", group = "point")]
        backup: Option<u32>,
        /// Restore this moment instead, such as '2027-03-01 14:05:30'. It is in UTC unless it has a zone
        #[arg(long, value_name = "DATE", group = "point")]
        to: Option<String>,
        /// Restore exactly the commits up to this reading of leasegrid_clock(0) instead
        #[arg(long, value_name = "NUMBER", group = "point")]
        to_clock: Option<u64>,
        /// Only this table, with its indexes and sequences, but without its foreign keys and privileges
        #[arg(long, value_name = "NAME")]
        table: Option<String>,
        /// Give that table this name
        #[arg(long = "as", value_name = "NAME", requires = "table")]
        new_name: Option<String>,
        #[command(flatten)]
        tokens: TokenArgs,
    },
    /// List the backups, and the moments that can be restored
    List(Place),
    /// Read and check every file. Exits with 0 only if all are sound
    Verify {
        #[command(flatten)]
        place: Place,
        /// Only the files of this backup
        #[arg(long, value_name = "NUMBER")]
        backup: Option<u32>,
        #[command(flatten)]
        readers: Readers,
    },
    /// Delete old backups, and the files that only they need. A backup may run meanwhile
    Prune {
        #[command(flatten)]
        place: Place,
        /// How many of the newest backups stay
        #[arg(long, value_name = "COUNT")]
        keep: NonZeroUsize,
        #[command(flatten)]
        readers: Readers,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// A directory that all nodes share, or s3://bucket/prefix. S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
    /// and reads AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL
    archive: String,
}

#[derive(clap::Args)]
pub struct CopyArgs {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    target: Target,
    /// The most that each node copies
    #[arg(long, value_name = "MIB", default_value = "40")]
    mib_per_second: NonZeroU32,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("nodes").args(["dir", "url", "mib_per_second"]).multiple(true).requires("on_nodes"))]
pub struct Readers {
    /// Have all nodes of a cluster read the files, not this machine
    #[arg(long)]
    on_nodes: bool,
    #[command(flatten)]
    target: Target,
    /// The most that each node reads
    #[arg(long, value_name = "MIB", default_value = "40")]
    mib_per_second: NonZeroU32,
}

impl Readers {
    async fn nodes(&self) -> Result<Option<Nodes>> {
        Ok(if self.on_nodes { Some((self.target.url().await?, self.mib_per_second)) } else { None })
    }
}

impl Place {
    fn location(&self) -> Result<Location> {
        Ok(Location::new(&self.archive, |name| std::env::var(name).ok())?)
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Backup(CopyArgs { place, target, mib_per_second }) => {
            let location = place.location()?;
            say(format!(
                "Saved {}.",
                archive::backup(&target.url().await?, &location, mib_per_second).await?
            ))?
        }
        Command::Follow { copy: CopyArgs { place, target, mib_per_second }, keep_minutes } => {
            let (location, retention) = (place.location()?, Duration::from_mins(keep_minutes));
            match archive::follow(&target.url().await?, &location, retention, mib_per_second).await? {}
        }
        Command::Stop { archive, target, .. } => {
            let location = archive.map(|archive| Place { archive }.location()).transpose()?;
            archive::stop(&target.url().await?, location.as_ref()).await?;
            say("The cluster keeps no more changes for an archive.")?
        }
        Command::Restore { copy, backup, to, to_clock, table, new_name, tokens } => {
            let point = backup
                .map(Point::Backup)
                .or(to.map(Point::Date))
                .or(to_clock.map(Timestamp).map(Point::Clock));
            let only = table.map(|name| archive::one_table(&name, new_name.as_deref())).transpose()?;
            let what = only.as_ref().map_or(String::new(), |only| format!("{} from ", only.new_name));
            let (location, choice) = (
                copy.place.location()?,
                Choice { point: point.unwrap_or(Point::Latest), only, tokens: tokens.choice() },
            );
            let source =
                archive::restore(&copy.target.url().await?, &location, choice, copy.mib_per_second).await?;
            say(format!("Restored {what}{source}."))?
        }
        Command::List(place) => {
            let all = archive::list(&place.location()?).await?;
            for line in &all {
                match line {
                    Ok(line) => say(line)?,
                    Err(flaw) => eprintln!("{flaw:#}"),
                }
            }
            ensure!(all.iter().all(Result::is_ok), "some backups cannot be read");
        }
        Command::Verify { place, backup, readers } => {
            let (backups, bytes) =
                archive::verify(&place.location()?, backup, readers.nodes().await?.as_ref()).await?;
            say(format!("Checked {backups} backups ({}): all are sound.", HumanBytes(bytes)))?
        }
        Command::Prune { place, keep, readers } => {
            let (backups, bytes) =
                archive::prune(&place.location()?, keep.get() - 1, readers.nodes().await?.as_ref()).await?;
            say(format!("Pruned {backups} backups, and freed {}.", HumanBytes(bytes)))?
        }
    }
    Ok(())
}
