//! The main job: leased updates, timed in an open loop, beside the rest of a freight company's day.
//!
//! Results are compared across versions, so the data (`data`), the mix (`traffic`), the statements
//! (`orders`, `analyst`) and the long leases (`holders`) must not change.

mod analyst;
mod assistants;
mod data;
mod driver;
mod history;
mod holders;
mod ledger;
mod load;
mod orders;
mod report;
mod traffic;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::OptionFuture;
use indicatif::{ProgressBar, ProgressStyle};
use lg_client::{Client, Url};
use lg_types::SqlState;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use analyst::Analysts;
use assistants::Assistants;
pub use assistants::assist;
use data::Tidewater;
use driver::Pace;
use holders::LongLeases;
pub use holders::Loss;
use ledger::Ledger;
pub(crate) use orders::saved_nothing;
pub use report::{JoinsAlone, Latency, Report, Trial};

/// The headline is the highest rate whose p99 stays under this.
pub const P99_LIMIT_MS: f64 = 50.0;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The nodes to connect to.
    #[arg(long, required = true, value_delimiter = ',', env = "LEASEGRID_URL", hide_env_values = true)]
    pub url: Vec<Url>,
    /// Leased updates to offer each second. Without it, search for the highest rate with p99 under 50 ms.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Keep every connection busy, to find the peak. Latency then leaves out the wait for a connection.
    #[arg(long, conflicts_with = "rate")]
    pub saturate: bool,
    /// How long to measure each rate.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub seconds: u32,
    /// Seconds of unmeasured traffic before each measurement.
    #[arg(long, default_value_t = 5)]
    pub warmup: u32,
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(10_000..=1 << 32))]
    pub shipments: u64,
    /// Put this many shipments of earlier years under those. Joins then pick the present ones by `updated_at`.
    /// With `--reuse`, the tables get those that they lack, so a load that was interrupted goes on.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1 << 40))]
    pub history: u64,
    /// Decides the data and the traffic. Random by default.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Keep the tables of an earlier run, with their size and seed, instead of loading fresh ones.
    #[arg(long)]
    pub reuse: bool,
    /// Connections of the order service.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: u32,
    /// Send each order to the node that owns its row, as a routing pool would. The main job itself does not.
    #[arg(long, requires = "rate")]
    pub route: bool,
    /// Threads that generate the load. By default about one for every four cores.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Analysts who each run joins back to back.
    #[arg(long, default_value_t = 1)]
    pub analysts: u32,
    /// Do not time the joins alone, before and after. That takes a dozen joins of each analyst.
    #[arg(long)]
    pub skip_joins_alone: bool,
    /// Workers of each join.
    #[arg(long, default_value_t = 64)]
    pub workers: u32,
    /// Leases that are held throughout, and renewed every second.
    #[arg(long, default_value_t = 10_000)]
    pub long_leases: u32,
    /// Leave the orders to this many other generators, each started with `--assist`.
    #[arg(long, default_value_t = 0, requires = "listen")]
    pub assistants: u32,
    /// Where to wait for the assistants. It asks for no password, so use a private network.
    #[arg(long, requires = "assistants")]
    pub listen: Option<SocketAddr>,
    /// Offer a share of the orders of the generator that listens there, which sets the job and reports on it.
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = [
        "rate", "saturate", "seconds", "warmup", "shipments", "history", "seed", "reuse", "connections", "analysts",
        "skip_joins_alone", "workers", "long_leases", "assistants", "json",
    ])]
    pub assist: Option<String>,
    /// Print the report as JSON.
    #[arg(long)]
    pub json: bool,
}

impl Options {
    pub fn new(urls: Vec<Url>) -> Options {
        Options { url: urls, ..clap::Parser::parse_from(["main-job", "--url", "postgresql://user@host"]) }
    }
}

/// Loads, measures and checks.
pub async fn run(options: &Options) -> Result<Report> {
    let job = MainJob::prepare(options).await?;
    let joins_alone = job.joins_alone().await?;
    let trials = match options.rate {
        None if !options.saturate => job.search().await?,
        rate => vec![job.trial(rate).await?],
    };
    job.finish(joins_alone, trials).await
}

/// Loaded tables, and the record of what has been done to them.
#[derive(Clone)]
pub struct MainJob(Arc<Shared>);

struct Shared {
    options: Options,
    data: Tidewater,
    ledger: Arc<Ledger>,
    scans_by_region: [u64; data::REGIONS as usize],
    /// False on PostgreSQL, where every update uses `FOR UPDATE`.
    has_leases: bool,
    load_time: Option<Duration>,
    /// This generator's share of the order service's connections.
    connections: Range<u32>,
    assistants: Assistants,
    measuring: Notify,
}

impl MainJob {
    pub async fn prepare(options: &Options) -> Result<MainJob> {
        ensure!(options.assistants <= options.connections, "each assistant needs one of the --connections");
        let listener = OptionFuture::from(options.listen.map(assistants::listen)).await.transpose()?;
        let mut client = Client::connect(&options.url[0]).await?;
        let has_leases = match client.run("SELECT lease_renew()").await {
            Err(error) if error.state == SqlState::UNDEFINED_FUNCTION => false,
            renewed => renewed.map(|_| true)?,
        };
        let started = Instant::now();
        let data = if options.reuse {
            load::reuse(&options.url, &mut client, options.history).await?
        } else {
            let data = Tidewater {
                seed: options.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)),
                shipments: options.shipments,
                history: options.history,
            };
            load::load(&options.url, data).await?;
            data
        };
        let load_time = (!options.reuse).then(|| started.elapsed());
        let ledger = Arc::new(Ledger::open(&mut client, data).await?);
        let assistants = match listener {
            Some(listener) => Assistants::gather(options, listener, data, has_leases, &ledger).await?,
            None => Assistants::default(),
        };
        Ok(MainJob(Arc::new(Shared {
            options: options.clone(),
            data,
            ledger,
            scans_by_region: analyst::scans_by_region(data),
            has_leases,
            load_time,
            connections: if assistants.is_empty() { 0..options.connections } else { 0..0 },
            assistants,
            measuring: Notify::new(),
        })))
    }

    /// The joins' speed with nothing else running.
    pub async fn joins_alone(&self) -> Result<Option<JoinsAlone>> {
        let is_wanted = self.0.options.analysts > 0 && !self.0.options.skip_joins_alone;
        OptionFuture::from(is_wanted.then(|| analyst::alone(&self.0))).await.transpose()
    }

    /// Improves on [`MainJob::joins_alone`] once the trials are over, and the cluster can settle.
    pub async fn joins_alone_again(&self, first: Option<JoinsAlone>) -> Result<Option<JoinsAlone>> {
        OptionFuture::from(first.map(|first| analyst::settled(&self.0, first))).await.transpose()
    }

    /// Offers `rate` leased updates a second; or, with `None`, keeps every connection busy.
    pub async fn trial(&self, rate: Option<u32>) -> Result<Trial> {
        let Options { warmup, seconds, .. } = self.0.options;
        let (pace, what) = match rate {
            Some(rate) => (Pace::Open(rate.into()), format!("{rate} updates a second")),
            None => (Pace::Closed, "at full speed".into()),
        };
        let progress = progress_bar(what, (warmup + seconds).into());
        let holders = LongLeases::acquire(&self.0).await?;
        let traffic = driver::start(&self.0, pace).await?;
        let assistants = &self.0.assistants;
        assistants.start(pace).await?;
        let analysts = Analysts::start(&self.0);
        let mut cpu = report::CpuMeter::start();
        for second in 0..warmup + seconds {
            if second == warmup {
                assistants.start_measuring().await?;
                traffic.start_measuring();
                holders.start_measuring();
                self.0.measuring.notify_one();
                cpu = report::CpuMeter::start();
            }
            sleep(Duration::from_secs(1)).await;
            progress.inc(1);
        }
        // A join that takes longer than the trial must still run under load from start to end.
        analysts.first_result().await;
        let cpu = cpu.stop();
        let (own, assisted, joins, renewals) =
            tokio::join!(traffic.stop(), assistants.stop(), analysts.stop(), holders.stop());
        let mut orders = own?;
        orders.add(assisted?);
        progress.finish_and_clear();
        Ok(Trial::new(rate, &orders, &joins, &renewals, cpu))
    }

    /// Returns once a trial has connected and warmed up, which takes a while in a large cluster.
    pub async fn measuring(&self) {
        self.0.measuring.notified().await;
    }

    /// Finds the peak, then steps down from it until the tail is short enough.
    async fn search(&self) -> Result<Vec<Trial>> {
        let mut trials = vec![self.trial(None).await?];
        let mut rate = trials[0].updates_per_second * 0.9;
        while rate >= 1.0 && trials.len() < 10 && !trials.last().is_some_and(Trial::meets_limit) {
            trials.push(self.trial(Some(rate as u32)).await?);
            rate *= 0.8;
        }
        Ok(trials)
    }

    /// Checks the tables against everything that was acknowledged, and times the joins alone once more.
    pub async fn finish(&self, joins_alone: Option<JoinsAlone>, trials: Vec<Trial>) -> Result<Report> {
        let Shared { data, ledger, load_time, .. } = &*self.0;
        let mut client = self.0.connect(&mut 0).await?;
        ledger.audit(&mut client).await?;
        analyst::join(&self.0, &mut client).await?;
        let joins_alone = self.joins_alone_again(joins_alone).await?;
        let load_seconds = load_time.map(|time| time.as_secs_f64());
        Ok(Report::new(*data, load_seconds, joins_alone, trials, ledger.wrong_answers()))
    }
}

impl Shared {
    /// Connects to node `next` or, if that fails, to the first after it that answers.
    async fn connect(&self, next: &mut usize) -> lg_types::Result<Client> {
        let urls = &self.options.url;
        for _ in 1..urls.len() {
            match Client::connect(&urls[*next % urls.len()]).await {
                Ok(client) => return Ok(client),
                Err(_) => *next += 1,
            }
        }
        Client::connect(&urls[*next % urls.len()]).await
    }
}

/// Drawn only on a terminal.
pub(crate) fn progress_bar(what: impl Into<String>, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:28} {wide_bar} {elapsed}").expect("a valid template");
    ProgressBar::new(steps).with_style(style).with_message(what.into())
}
