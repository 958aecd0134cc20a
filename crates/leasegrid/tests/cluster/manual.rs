//! For tests that run the manual's own commands, under the main job.

use lg_bench::main_job::{MainJob, Options, Trial};
use lg_client::Url;

/// One of the shell blocks that follow a page's `heading`, counted from 0.
pub fn block<'a>(page: &'a str, heading: &str, number: usize) -> &'a str {
    let (_, section) = page.split_once(&format!("\n## {heading}\n")).unwrap();
    section.split("```sh\n").nth(1 + number).unwrap().split_once("```").unwrap().0
}

pub async fn small_job(urls: Vec<Url>) -> MainJob {
    let options = Options {
        shipments: 20_000,
        seconds: 3,
        warmup: 0,
        connections: 32,
        threads: Some(1),
        long_leases: 700,
        ..Options::new(urls)
    };
    MainJob::prepare(&options).await.unwrap()
}

/// Runs one trial, and `step` as soon as that has begun.
pub fn under_load<T: Send>(job: &MainJob, step: impl FnOnce() -> T + Send) -> (Trial, T) {
    let runtime = tokio::runtime::Handle::current();
    let (trial, result) = std::thread::scope(|scope| {
        let trial = scope.spawn(|| runtime.block_on(job.trial(Some(200))).unwrap());
        let step = scope.spawn(|| {
            runtime.block_on(job.measuring());
            step()
        });
        tokio::task::block_in_place(|| (trial.join().unwrap(), step.join().unwrap()))
    });
    assert!(trial.updates.answered > 0, "{trial:#?}");
    (trial, result)
}
