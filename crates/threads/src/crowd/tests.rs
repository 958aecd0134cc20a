use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::*;

#[tokio::test]
async fn a_batch_finishes_each_stage_before_any_member_begins_the_next() {
    let (crowd, steps) = (Crowd::default(), &Mutex::new(String::new()));
    for _ in 0..3 {
        let member = async move {
            resume_by_reading();
            tokio::task::yield_now().await;
            for (stage, letter) in [(Stage::Read, 'r'), (Stage::Run, 'x'), (Stage::Send, 's')] {
                reach(stage).await;
                steps.lock().push(letter);
            }
        };
        crowd.add(Box::pin(member), Vec::new());
    }
    crowd.run().await;
    assert_eq!(*steps.lock(), "rrrxxxsss");
}

#[tokio::test]
async fn neither_a_panic_nor_an_endless_member_stops_the_others() {
    let home = Home::start(Handle::current(), 0).unwrap();
    home.spawn(async { panic!("on purpose") }, Vec::new());
    let steps = Arc::new(Mutex::new(0));
    let counted = steps.clone();
    let endless = async move {
        loop {
            take_step().await;
            *counted.lock() += 1;
        }
    };
    home.spawn(endless, Vec::new());
    let (ran, has_run) = oneshot::channel();
    home.spawn(async move { ran.send(*steps.lock()) }, Vec::new());
    assert_eq!(has_run.await, Ok(128));
}

#[tokio::test]
async fn spares_share_a_long_line_and_lose_no_wake_up() {
    let (home, (ran, mut threads)) =
        (Home::start(Handle::current(), 2).unwrap(), tokio::sync::mpsc::unbounded_channel());
    // Each passes a baton to the next, which may be in another thread's batch just then.
    let batons = Arc::new(Vec::from_iter((0..500).map(|_| tokio::sync::Semaphore::new(1))));
    for own in 0..batons.len() {
        let (batons, ran) = (batons.clone(), ran.clone());
        let member = async move {
            loop {
                batons[own].acquire().await.unwrap().forget();
                reach(Stage::Send).await;
                batons[(own + 7) % batons.len()].add_permits(1);
                tokio::task::yield_now().await;
                if ran.send(std::thread::current().id()).is_err() {
                    return;
                }
            }
        };
        home.spawn(member, Vec::new());
    }
    let (mut seen, mut steps) = (std::collections::HashSet::new(), 0);
    while steps < 100_000 || seen.len() < 3 {
        seen.insert(
            tokio::time::timeout(Duration::from_secs(60), threads.recv())
                .await
                .expect("no member is left asleep"),
        );
        steps += 1;
    }
}
