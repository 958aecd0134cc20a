//! The nodes that a command may use.

use std::time::Duration;

use anyhow::{Result, ensure};
use lg_client::{Client, NO_ANSWER, Url};
use lg_types::SqlState;

use crate::{cluster_id, state_of};

/// A node that says nothing for this long is taken for frozen.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
const LONGEST_PATIENCE: Duration = Duration::from_secs(600);
const BETWEEN_PROBES: Duration = Duration::from_secs(3);
const HEAD_START: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Source {
    /// Empty if the role may not ask, and so can use only the node that it was given.
    pub cluster: String,
    /// The first is in use.
    urls: Vec<Url>,
    /// It may be the only one that leads to the cluster from this machine.
    given: Url,
    patience: Duration,
    /// Otherwise its connections keep the URL's database and `search_path`.
    spans_databases: bool,
}

impl Source {
    /// For a command on the whole cluster.
    pub async fn find(url: &Url) -> Result<Source> {
        let mut client = Client::connect_to_cluster(&url.for_whole_cluster()).await?;
        client.patience = Some(FIRST_PATIENCE);
        // This fails at once for a role that may not take a backup.
        let (cluster, mut urls) = (cluster_id(&mut client).await?, vec![url.clone()]);
        let nodes = "SELECT sql_addr FROM leasegrid.nodes WHERE state IN ('up', 'unknown')";
        for node in client.run(nodes).await?.rows {
            urls.extend(node.text(0).and_then(|address| url.at(address)));
        }
        Ok(Source { cluster, urls, given: url.clone(), patience: FIRST_PATIENCE, spans_databases: true })
    }

    /// For a command on a table that its user names.
    pub async fn of_any_role(url: &Url) -> Result<Source> {
        let (cluster, urls) = match Source::find(url).await {
            Err(error) if state_of(&error) == Some(SqlState::INSUFFICIENT_PRIVILEGE) => {
                (String::new(), vec![url.clone()])
            }
            found => found.map(|found| (found.cluster, found.urls))?,
        };
        Ok(Source { cluster, urls, given: url.clone(), patience: FIRST_PATIENCE, spans_databases: false })
    }

    /// Learns of the nodes that have joined or left. One that is down may come back.
    pub(crate) async fn refresh(&mut self) -> Result<()> {
        let nodes = self
            .connect()
            .await?
            .run("SELECT sql_addr FROM leasegrid.nodes WHERE state <> 'removed'")
            .await?;
        let others = Vec::from_iter(nodes.rows.iter().filter_map(|node| self.urls[0].at(node.text(0)?)));
        self.urls.truncate(1);
        self.urls.extend(others.into_iter().chain([self.given.clone()]));
        Ok(())
    }

    pub fn nodes(&self) -> usize {
        (self.urls.len() - 1).max(1)
    }

    /// The same nodes, for the `nth` of several jobs that should use different ones.
    pub fn for_job(&self, nth: usize) -> Source {
        let mut own = self.clone();
        own.urls.rotate_left((1 + nth % self.nodes()) % self.urls.len());
        own
    }

    /// Leaves out the nodes that cannot be reached from here, which each job would otherwise wait for.
    pub async fn reachable(&self) -> Source {
        let answers = futures::future::join_all(self.urls[1..].iter().map(|url| self.connect_to(url))).await;
        let others = self.urls[1..].iter().zip(answers).filter_map(|(url, answer)| answer.ok().map(|_| url));
        Source { urls: self.urls[..1].iter().chain(others).cloned().collect(), ..self.clone() }
    }

    /// Those that answer and pass `test`, if any does.
    pub(crate) async fn only(&self, test: impl AsyncFn(&mut Client) -> Result<bool>) -> Option<Source> {
        let passes = async |url| test(&mut self.connect_to(url).await?).await;
        let answers = futures::future::join_all(self.urls.iter().map(passes)).await;
        let passed = self.urls.iter().zip(answers).filter(|(_, answer)| matches!(answer, Ok(true)));
        let urls = Vec::from_iter(passed.map(|(url, _)| url.clone()));
        (!urls.is_empty()).then(|| Source { urls, ..self.clone() })
    }

    /// Tries the other nodes if the one in use does not answer, and fails with that one's error.
    pub async fn connect(&mut self) -> Result<Client> {
        let first = self.connect_to(&self.urls[0]).await;
        if first.is_err() {
            for other in 1..self.urls.len() {
                if let Ok(client) = self.connect_to(&self.urls[other]).await {
                    self.urls.rotate_left(other);
                    return Ok(client);
                }
            }
        }
        first
    }

    /// Another node is tried first. A silent one may have been only slow, so the next try waits longer.
    pub fn note_broken_connection(&mut self, cause: &anyhow::Error) {
        self.urls.rotate_left(1);
        if cause.downcast_ref::<lg_types::Error>().is_some_and(|error| error.message.ends_with(NO_ANSWER)) {
            self.patience = (2 * self.patience).min(LONGEST_PATIENCE);
        }
    }

    /// Patience must not add up over faults, since owners keep a snapshot for only so long.
    pub fn note_progress(&mut self) {
        self.patience = FIRST_PATIENCE;
    }

    /// Gives `work` up if the node in use stops answering. Its own statements may rightly wait for long, so
    /// other connections tell.
    pub async fn while_it_answers<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let probe = async || {
            tokio::time::sleep(BETWEEN_PROBES).await;
            let error = self.connect_to(&self.urls[0]).await.err();
            error.filter(|error| state_of(error) == Some(SqlState::CONNECTION_FAILURE))
        };
        let silence = async {
            loop {
                if probe().await.is_some()
                    && let Some(again) = probe().await
                {
                    return again.context("the node has stopped answering");
                }
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            error = silence => Err(error),
        }
    }

    /// For work that cannot wait for a frozen node, and is cheap to repeat. It ends, with another node in use, only
    /// when that one has answered first in spite of a [`HEAD_START`].
    pub async fn when_outrun(mut self) -> Source {
        let others = async || {
            tokio::time::sleep(HEAD_START).await;
            // The node in use is listed twice, so one of these may be the same.
            let rivals = (1..=2).map(|nth| nth % self.urls.len());
            let answer = async |nth: usize| self.connect_to(&self.urls[nth]).await.map(|_| nth);
            futures::future::select_ok(rivals.map(|nth| Box::pin(answer(nth)))).await.map(|(nth, _)| nth)
        };
        let quicker = loop {
            tokio::time::sleep(HEAD_START / 2).await;
            tokio::select! {
                _ = self.connect_to(&self.urls[0]) => {}
                Ok(nth) = others() => break nth,
            }
        };
        self.urls.rotate_left(quicker);
        self
    }

    async fn connect_to(&self, url: &Url) -> Result<Client> {
        let url = if self.spans_databases { &url.for_whole_cluster() } else { url };
        let mut client = Client::connect_to_cluster(url).await?;
        client.patience = Some(self.patience);
        // A node's own address may lead elsewhere from this machine.
        ensure!(
            self.cluster.is_empty() || cluster_id(&mut client).await? == self.cluster,
            "{url} now belongs to another cluster"
        );
        client.run("SET statement_timeout = 0").await?;
        if self.spans_databases {
            client.run(lg_reflect::Script::SETTINGS).await?;
        }
        Ok(client)
    }
}
