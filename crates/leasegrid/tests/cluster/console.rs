//! The console in a real browser, driven over WebDriver.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::common::{Cluster, free_ports};

const MARKUP: &str = "<img src=x onerror=alert(1)></td><b>bold</b>";

struct Browser {
    driver: Child,
    port: u16,
    session: String,
}

impl Browser {
    fn start() -> Browser {
        let port = free_ports();
        let driver = Command::new("chromedriver").arg(format!("--port={port}")).stdout(Stdio::null()).spawn();
        let mut browser =
            Browser { driver: driver.expect("chromedriver is on the PATH"), port, session: String::new() };
        eventually("chromedriver", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        let mut args =
            vec!["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"];
        args.extend(["--disable-background-networking", "--disable-component-update"]);
        args.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let options =
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": args } } } });
        browser.session = format!("/{}", browser.call("POST", "", options)["sessionId"].as_str().unwrap());
        browser
    }

    fn call(&self, method: &str, path: &str, body: Value) -> Value {
        let (mut stream, body) = (TcpStream::connect(("127.0.0.1", self.port)).unwrap(), body.to_string());
        let head = format!("{method} /session{}{path} HTTP/1.1\r\nHost: localhost", self.session);
        write!(stream, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut reader = BufReader::new(stream);
        reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).for_each(drop);
        let answer: Value =
            serde_json::Deserializer::from_reader(reader).into_iter().next().unwrap().unwrap();
        assert!(answer["value"]["error"].is_null(), "{answer}");
        answer["value"].clone()
    }

    fn find(&self, selector: &str) -> Vec<String> {
        let found = self.call("POST", "/elements", json!({ "using": "css selector", "value": selector }));
        let id =
            |element: &Value| element.as_object().unwrap().values().next().unwrap().as_str().unwrap().into();
        found.as_array().unwrap().iter().map(id).collect()
    }

    fn log_in(&self, password: &str) {
        let field = &self.find("#password")[0];
        self.call("POST", &format!("/element/{field}/clear"), json!({}));
        self.call("POST", &format!("/element/{field}/value"), json!({ "text": format!("{password}\n") }));
    }

    /// Waits until the text is visible there.
    fn see(&self, selector: &str, text: &str) {
        let read =
            json!({ "script": "return document.querySelector(arguments[0]).innerText", "args": [selector] });
        eventually(text, || {
            self.call("POST", "/execute/sync", read.clone()).as_str().unwrap().contains(text)
        });
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if !self.session.is_empty() {
            self.call("DELETE", "", json!({}));
        }
        self.driver.kill().and_then(|()| self.driver.wait()).unwrap();
    }
}

fn eventually(what: &str, reached: impl Fn() -> bool) {
    let started = Instant::now();
    while !reached() {
        assert!(started.elapsed() < Duration::from_secs(60), "still waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn the_console_needs_a_login_and_shows_markup_as_text() {
    let cluster = Cluster::start();
    let (holder, waiter, analyst) =
        (cluster.connect(2).await, cluster.connect(3).await, cluster.connect(4).await);
    holder.batch_execute("CREATE TABLE tags (name text PRIMARY KEY)").await.unwrap();
    holder.execute("SELECT lease_acquire('tags', $1::text, ttl => '300s')", &[&MARKUP]).await.unwrap();
    tokio::spawn(async move { waiter.execute("INSERT INTO tags VALUES ($1)", &[&MARKUP]).await });
    let endless = format!(
        "SELECT count(*) AS \"{MARKUP}\" FROM generate_series(1, 1000000000000) AS i WHERE i % 7 = 0"
    );
    tokio::spawn(async move { analyst.batch_execute(&endless).await });

    let browser = Browser::start();
    let address = cluster.status()["nodes"][0]["http_addr"].as_str().unwrap().to_owned();
    browser.call("POST", "/url", json!({ "url": format!("http://{address}") }));
    browser.log_in("guess");
    browser.see("#refusal", "the password is wrong");
    assert!(browser.find("#nodes div").is_empty());

    browser.log_in(std::fs::read_to_string(cluster.dir().join("secrets/password")).unwrap().trim());
    browser.see("body", "All data is writable");
    browser.see("#contended", MARKUP);
    browser.see("#queries", MARKUP);
    browser.see("#traffic", "exchange");
    assert!(browser.find("main img, main b").is_empty());

    cluster.kill(8);
    browser.see("#node-count", "7 of 8 up");
}
