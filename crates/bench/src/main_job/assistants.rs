//! One job from several machines, for clusters that one generator cannot keep busy.
//!
//! Assistants offer the orders. Every few milliseconds each tells the lead what was acknowledged, and gets
//! ids for its inserts. So the traffic is that of one generator, and the lead's ledger checks all of it.
//! Only the check for stale reads is narrower: it knows its own assistant's acknowledgements.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::data::Tidewater;
use super::driver::{self, Outcomes, Pace};
use super::ledger::{Ledger, News};
use super::{Options, Shared};

const FORMAT: u32 = 2;
/// An insert waits up to this long for its id.
const TURN: Duration = Duration::from_millis(4);
const LEAD_STARTS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Welcome {
    data: Tidewater,
    has_leases: bool,
    route: bool,
    connections: (u32, u32),
    newest: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Step {
    Start(Pace),
    Measure,
    Stop,
}

#[derive(Serialize, Deserialize)]
struct Instructions {
    ids: Vec<u64>,
    newest: u64,
    step: Option<Step>,
}

/// The end of a step, which has outcomes if it was [`Step::Stop`].
type Done = Result<Outcomes, String>;

struct Line(Framed<TcpStream, LengthDelimitedCodec>);

impl Line {
    async fn new(stream: TcpStream) -> Result<Line> {
        stream.set_nodelay(true)?;
        let mut line = Line(LengthDelimitedCodec::builder().max_frame_length(256 << 20).new_framed(stream));
        line.send(&FORMAT).await?;
        ensure!(line.receive().await? == Some(FORMAT), "the other side is not a generator of this version");
        Ok(line)
    }

    async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.send(bytes::Bytes::from(postcard::to_stdvec(message)?)).await?)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let frame = self.0.next().await.transpose()?;
        Ok(frame.map(|frame| postcard::from_bytes(&frame)).transpose()?)
    }
}

/// The lead's side. With no assistants, the lead offers the orders itself.
#[derive(Default)]
pub struct Assistants(Vec<Assistant>);

struct Assistant {
    steps: mpsc::Sender<Step>,
    done: tokio::sync::Mutex<mpsc::Receiver<Done>>,
    turns: watch::Receiver<u64>,
}

impl Assistants {
    /// Waits until all have come.
    pub async fn gather(
        options: &Options,
        listener: TcpListener,
        data: Tidewater,
        has_leases: bool,
        ledger: &Arc<Ledger>,
    ) -> Result<Assistants> {
        let mut all = Vec::new();
        for index in 0..u64::from(options.assistants) {
            let edge =
                |index| (u64::from(options.connections) * index / u64::from(options.assistants)) as u32;
            let mut line = Line::new(listener.accept().await?.0).await?;
            let (route, connections) = (options.route, (edge(index), edge(index + 1)));
            line.send(&Welcome { data, has_leases, route, connections, newest: ledger.newest() }).await?;
            let ((steps, next_step), (finish, done)) = (mpsc::channel(1), mpsc::channel(1));
            let ((count, turns), ledger) = (watch::channel(0), ledger.clone());
            tokio::spawn(async move {
                if let Err(error) = direct(line, &ledger, next_step, &finish, count).await {
                    let _ = finish.send(Err(format!("{error:#}"))).await;
                }
            });
            all.push(Assistant { steps, done: done.into(), turns });
        }
        Ok(Assistants(all))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub async fn start(&self, pace: Pace) -> Result<()> {
        self.step(Step::Start(pace.shared_by(self.0.len()))).await.map(drop)
    }

    pub async fn start_measuring(&self) -> Result<()> {
        self.step(Step::Measure).await.map(drop)
    }

    pub async fn stop(&self) -> Result<Outcomes> {
        self.step(Step::Stop).await
    }

    /// Returns once the ledger knows of everything that was sent before this call.
    pub async fn catch_up(&self) {
        // The next news may already be on its way, but the one after it is not yet gathered.
        let wanted: Vec<_> = self.0.iter().map(|assistant| *assistant.turns.borrow() + 2).collect();
        for (assistant, wanted) in self.0.iter().zip(wanted) {
            let _ = assistant.turns.clone().wait_for(|turns| *turns >= wanted).await;
        }
    }

    async fn step(&self, step: Step) -> Result<Outcomes> {
        let each = self.0.iter().map(async |assistant| {
            let _ = assistant.steps.send(step).await;
            let done = assistant.done.lock().await.recv().await.context("an assistant has gone")?;
            done.map_err(|error| anyhow!("an assistant failed: {error}"))
        });
        let mut all = Outcomes::default();
        try_join_all(each).await?.into_iter().for_each(|outcomes| all.add(outcomes));
        Ok(all)
    }
}

async fn direct(
    mut line: Line,
    ledger: &Ledger,
    mut steps: mpsc::Receiver<Step>,
    finish: &mpsc::Sender<Done>,
    turns: watch::Sender<u64>,
) -> Result<()> {
    loop {
        let (news, done): (News, Option<Done>) = line.receive().await?.context("it has hung up")?;
        let ids = ledger.hear(news);
        turns.send_modify(|turns| *turns += 1);
        if let Some(done) = done {
            finish.send(done).await?;
        }
        if steps.is_closed() {
            return Ok(());
        }
        line.send(&Instructions { ids, newest: ledger.newest(), step: steps.try_recv().ok() }).await?;
    }
}

/// Offers a share of the orders of the lead at `address`, until that has finished.
pub async fn assist(options: &Options, address: &str) -> Result<()> {
    let started = Instant::now();
    let stream = loop {
        match TcpStream::connect(address).await {
            Ok(stream) => break stream,
            Err(_) if started.elapsed() < LEAD_STARTS_WITHIN => sleep(Duration::from_millis(100)).await,
            Err(error) => bail!("no lead listens at {address}: {error}"),
        }
    };
    let mut line = Line::new(stream).await?;
    let Welcome { data, has_leases, route, connections, newest } =
        line.receive().await?.context("the lead has hung up")?;
    let job = Arc::new(Shared {
        options: Options { route, ..options.clone() },
        data,
        ledger: Arc::new(Ledger::for_assistant(newest)),
        scans_by_region: Default::default(),
        has_leases,
        load_time: None,
        connections: connections.0..connections.1,
        assistants: Assistants::default(),
        measuring: Default::default(),
    });
    let ((steps, mut next_step), (finish, mut done)) = (mpsc::channel(1), mpsc::channel::<Done>(1));
    let follow = async {
        let mut traffic = None;
        while let Some(step) = next_step.recv().await {
            let result = async {
                match step {
                    Step::Start(pace) => traffic = Some(driver::start(&job, pace).await?),
                    Step::Measure => traffic.as_ref().context("no trial runs")?.start_measuring(),
                    Step::Stop => return traffic.take().context("no trial runs")?.stop().await,
                }
                Ok(Outcomes::default())
            };
            finish.send(result.await.map_err(|error| format!("{error:#}"))).await?;
        }
        Ok(())
    };
    let talk = async {
        loop {
            sleep(TURN).await;
            // In this order, so that the end of a trial comes with all of its news.
            let done = done.try_recv().ok();
            let (news, waiting) = job.ledger.take_news();
            // The lead ends by hanging up, and its report is the verdict.
            let _ = line.send(&(news, done)).await;
            let Ok(Some(Instructions { ids, newest, step })) = line.receive().await else { return Ok(()) };
            job.ledger.set_newest(newest);
            waiting.into_iter().zip(ids).for_each(|(insert, id)| insert.send(id).unwrap_or(()));
            if let Some(step) = step {
                steps.send(step).await?;
            }
        }
    };
    tokio::select! {
        ended = talk => ended,
        ended = follow => ended,
    }
}

pub async fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen for assistants on {address}"))
}
