//! Sends each request to S3 again until it gets an answer that waiting would not change.
//!
//! Every request of an archive may be repeated: a conditional write looks whether it has met its own first try.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use http::{Response, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector, SpawnService,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

/// For all tries of one request.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
/// For a server that has never answered, as its address may be mistyped.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);
/// So short that a round whose request hangs three times is still in time. Each further try gets half as much again.
const FIRST_SILENCE: Duration = Duration::from_secs(1);
const UPLOADED_A_SECOND: f32 = (4 << 20) as f32;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(crate) struct Connector {
    /// All tries run there, so a caller that reads ahead may leave a request unpolled for long.
    pub threads: Handle,
    /// Whether someone has had an answer from this address.
    pub is_known: bool,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let resender = Resender::new(ReqwestConnector::default().connect(options)?, self.is_known);
        Ok(HttpClient::new(SpawnService::new(resender, self.threads.clone())))
    }
}

#[derive(Clone, Debug)]
struct Resender {
    client: HttpClient,
    is_known: Arc<AtomicBool>,
    /// How many times the usual silence is allowed. Otherwise a slow server would get every request several times.
    slowness: Arc<Mutex<f32>>,
}

impl Resender {
    fn new(client: HttpClient, is_known: bool) -> Resender {
        Resender { client, is_known: Arc::new(is_known.into()), slowness: Arc::new(1.0.into()) }
    }

    /// Reads the body too, which may stall as well.
    async fn send(&self, request: HttpRequest, stretch: f32) -> Result<Response<Bytes>, HttpError> {
        let usual = FIRST_SILENCE.mul_f32(1.0 + request.body().content_length() as f32 / UPLOADED_A_SECOND);
        let (began, allowed) = (Instant::now(), usual.mul_f32(stretch));
        let silent = |elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed);
        let (head, body) =
            timeout(allowed, self.client.execute(request)).await.map_err(silent)??.into_parts();
        self.note_answer(began.elapsed().div_duration_f32(usual));
        let (mut chunks, mut body) = (body.bytes_stream(), Vec::new());
        while let Some(chunk) = timeout(allowed, chunks.try_next()).await.map_err(silent)?? {
            body.push(chunk);
        }
        Ok(Response::from_parts(head, body.concat().into()))
    }

    fn note_answer(&self, slowness: f32) {
        self.is_known.store(true, Relaxed);
        let mut recent = self.slowness.lock();
        *recent = (*recent * 0.9).max(2.0 * slowness).max(1.0);
    }
}

#[async_trait::async_trait]
impl HttpService for Resender {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut stretch, mut pause) = (Instant::now(), *self.slowness.lock(), FIRST_PAUSE);
        loop {
            let outcome = self.send(request.clone(), stretch).await;
            let patience = if self.is_known.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE };
            if !may_pass(&outcome) || began.elapsed() > patience {
                return outcome.map(|answer| answer.map(Into::into));
            }
            if outcome.is_err_and(|error| error.kind() == HttpErrorKind::Timeout) {
                stretch *= 1.5;
            }
            // All nodes are throttled at the same moment, and must not come back together.
            sleep(pause.mul_f32(0.5 + fastrand::f32())).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

fn may_pass(outcome: &Result<Response<Bytes>, HttpError>) -> bool {
    match outcome.as_ref().map(|answer| (answer.status(), answer.body())) {
        Err(error) => error.kind() != HttpErrorKind::InvalidRequest,
        // Amazon says so if a request's body stalls or is cut short.
        Ok((StatusCode::BAD_REQUEST, body)) => {
            has_code(&String::from_utf8_lossy(body), &["RequestTimeout", "IncompleteBody"])
        }
        Ok((StatusCode::REQUEST_TIMEOUT | StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS, _)) => true,
        Ok((status, _)) => status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED,
    }
}

/// Whether `text` holds one of these errors of S3.
pub(crate) fn has_code(text: &str, codes: &[&str]) -> bool {
    codes.iter().any(|code| text.contains(&format!("<Code>{code}</Code>")))
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;

    use super::*;

    const NEVER: u64 = 1 << 20;

    /// Each answer has its delay in seconds, its status and its code. The last is repeated, and status 0 is a reset.
    #[derive(Debug)]
    struct Server(Vec<(u64, u16, &'static str)>, Arc<Mutex<usize>>);

    #[async_trait::async_trait]
    impl HttpService for Server {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let (delay, status, code) = self.0[(self.0.len() - 1).min(*self.1.lock())];
            *self.1.lock() += 1;
            sleep(Duration::from_secs(delay)).await;
            let answer = Response::builder().status(status).body(format!("<Code>{code}</Code>").into());
            answer.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))
        }
    }

    /// The last status, the count of tries, and the seconds for all `requests`.
    async fn ask(answers: &[(u64, u16, &'static str)], requests: usize) -> (Option<u16>, usize, u64) {
        let (tries, began, mut status) = (Arc::default(), Instant::now(), None);
        let resender = Resender::new(HttpClient::new(Server(answers.into(), Arc::clone(&tries))), false);
        for _ in 0..requests {
            let answer = resender.call(HttpRequest::new(HttpRequestBody::empty())).await;
            status = answer.ok().map(|answer| answer.status().as_u16());
        }
        (status, *tries.lock(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn only_what_may_pass_is_sent_again() {
        for (status, code) in [(0, ""), (400, "RequestTimeout"), (409, ""), (429, ""), (500, ""), (503, "")] {
            assert_eq!(ask(&[(0, status, code), (0, 200, "")], 1).await, (Some(200), 2, 0));
        }
        for (status, code) in [(400, "ExpiredToken"), (403, ""), (404, ""), (412, ""), (501, "")] {
            assert_eq!(ask(&[(0, status, code), (0, 200, "")], 1).await, (Some(status), 1, 0));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silence_costs_little_and_a_slow_server_is_not_flooded() {
        assert_eq!(ask(&[(NEVER, 200, ""), (0, 200, "")], 1).await, (Some(200), 2, 1));
        assert!(matches!(ask(&[(3, 200, "")], 100).await, (Some(200), 103, _)));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_server_that_has_answered_is_waited_for() {
        assert!(matches!(ask(&[(0, 0, "")], 1).await, (None, _, 8..15)));
        assert!(matches!(ask(&[(0, 503, ""), (0, 0, "")], 1).await, (None, _, 120..127)));
    }
}
