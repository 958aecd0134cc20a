//! Alone in its process, whose file descriptors it takes away.

use lg_threads::pools;

#[tokio::test]
async fn every_pool_starts_while_no_file_can_be_opened() {
    let none = libc::rlimit { rlim_cur: 3, rlim_max: 3 };
    // SAFETY: the call reads one valid struct.
    unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &none) };
    assert!(std::fs::File::open("/").is_err());
    for pool in [pools::prompt, pools::background, pools::upkeep, pools::statements, pools::handshakes] {
        pool().spawn(async { tokio::time::sleep(std::time::Duration::from_millis(1)).await }).await.unwrap();
    }
}
