//! The `backup` and `restore` commands.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use lg_backup::Tokens;
use lg_client::Url;
use lg_types::say;

use crate::local::{ClusterDir, LocalCluster};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The backup's directory
    path: PathBuf,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    at: ClusterDir,
    /// A postgresql:// URL, for a cluster that is not local. It must be a superuser's, except for `feed` and `import`
    #[arg(long, conflicts_with = "dir")]
    url: Option<String>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    backup: BackupArgs,
    #[command(flatten)]
    tokens: TokenArgs,
}

#[derive(clap::Args)]
pub struct TokenArgs {
    /// Let new tokens be lower than the backup's, for a cluster that ran out of them
    #[arg(long)]
    restart_tokens: bool,
    /// The highest token that was handed out, also after the backup. New ones pass it, whatever the dates say
    #[arg(long, value_name = "TOKEN", conflicts_with = "restart_tokens")]
    highest_token: Option<u64>,
    /// Have new tokens pass those issued after the backup by its age. See docs/backup.md for when that is safe
    #[arg(long, conflicts_with_all = ["restart_tokens", "highest_token"])]
    trust_dates: bool,
}

impl BackupArgs {
    fn directory(&self) -> Result<&Path> {
        ensure!(
            !self.path.starts_with("s3:"),
            "this command needs a directory: for S3, use `leasegrid archive`"
        );
        Ok(&self.path)
    }
}

impl TokenArgs {
    pub fn choice(&self) -> Tokens {
        if self.restart_tokens {
            Tokens::Restart
        } else if self.trust_dates {
            Tokens::RiseByDates
        } else {
            self.highest_token.map_or(Tokens::Rise, Tokens::RiseAbove)
        }
    }
}

impl Target {
    /// The first of a local cluster's nodes that answers.
    pub async fn url(&self) -> Result<Url> {
        if let Some(url) = &self.url {
            return Ok(url.parse()?);
        }
        for url in LocalCluster::open(&self.at.dir)?.urls() {
            let url = url.parse()?;
            if lg_client::Client::connect(&url).await.is_ok() {
                return Ok(url);
            }
        }
        bail!("no node of the cluster answers: start it with `leasegrid up`")
    }
}

pub async fn backup(args: BackupArgs) -> Result<()> {
    let dir = args.directory()?;
    let summary = lg_backup::backup(&args.target.url().await?, dir).await?;
    say(format!("Backed up {summary} to {}.", args.path.display()))?;
    Ok(())
}

pub async fn restore(RestoreArgs { backup, tokens }: RestoreArgs) -> Result<()> {
    let dir = backup.directory()?;
    let summary = lg_backup::restore(&backup.target.url().await?, dir, tokens.choice()).await?;
    say(format!("Restored {summary}."))?;
    ensure!(
        summary.left_out == 0,
        "the restore is incomplete: the damaged rows are only in the backup's files"
    );
    Ok(())
}
