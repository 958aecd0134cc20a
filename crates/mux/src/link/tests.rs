//! Whatever a peer sends, a link handles it or reports a violation. It never panics.

use proptest::prelude::*;

use super::feed::feed;
use super::*;
use crate::frame::{Counts, Hello, Report};

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![0..4u64, 0..200_000u64, any::<u64>(), Just(u64::MAX), Just(1 << 63)]
}

fn header() -> impl Strategy<Value = Header> {
    let kind = (0..8usize, 0..3u16, 0..4u64).prop_map(|(kind, method, id)| {
        let calls =
            [Kind::Call { method, id }, Kind::Notify { method }, Kind::Reply { id }, Kind::Failure { id }];
        let streams = [
            Kind::Open { method, key: id },
            Kind::Data { key: id },
            Kind::End { key: id },
            Kind::Stop { key: id },
        ];
        [calls, streams].concat()[kind]
    });
    prop_oneof![
        (
            0..4usize,
            kind,
            (any::<bool>(), 0..=crate::outbox::LINES as u8),
            prop_oneof![5 => 0..3u32, 1 => any::<u32>()]
        )
            .prop_map(|(lane, kind, (paced, line), rest)| Header::Piece {
                lane: Lane::ALL[lane],
                kind,
                paced,
                line,
                rest
            }),
        (0..4u64, any::<u32>()).prop_map(|(key, bytes)| Header::Credit { key, bytes }),
        ([number(), number(), number(), number(), number()], any::<[bool; 3]>()).prop_map(
            |(numbers, flags)| {
                let ([wanted, granted, received, stamp, lag], [swap, ping, lags]) = (numbers, flags);
                let mut counts =
                    [Counts { wanted, granted, received }, Counts { wanted: lag, granted: wanted, received }];
                counts.rotate_left(swap.into());
                Header::Report(Report {
                    counts,
                    stamp,
                    lag: lags.then_some(lag as i64),
                    idle: (stamp ^ lag) as u32,
                    ping,
                })
            }
        ),
        number().prop_map(|frames_received| Header::Goodbye { frames_received }),
    ]
}

fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    proptest::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..most)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_bytes_mean_the_same_however_they_are_cut(frames in proptest::collection::vec(bytes(24), 0..8), tail in bytes(64)) {
        let framed = frames.iter().flat_map(|frame| [&[frame.len() as u8, 0], &frame[..]].concat());
        let input: Vec<u8> = framed.chain(tail).collect();
        prop_assert_eq!(feed(&input, 1), feed(&input, usize::MAX));
    }

    #[test]
    fn well_formed_nonsense_means_the_same_however_it_is_cut(frames in proptest::collection::vec((header(), bytes(8)), 0..40)) {
        let mut input = Vec::new();
        frames.iter().for_each(|(header, payload)| frame::write(&mut input, header, payload));
        prop_assert_eq!(feed(&input, 7), feed(&input, usize::MAX));
    }
}

#[test]
fn a_greeting_names_its_versions_and_that_of_another_program_is_refused() {
    let hello = Hello {
        from: NodeId(u16::MAX),
        to: NodeId(u16::MAX),
        boot: u64::MAX,
        cluster: Some(lg_types::ClusterId(u64::MAX)),
        dials: u64::MAX / 2,
        busy: true,
        versions: lg_types::release::Versions { oldest: 7, newest: 9, active: 8 },
    };
    assert_eq!(Hello::decode(&hello.encode()), Ok(hello));
    assert_eq!(Hello::decode(&[b'G'; Hello::BYTES]), Err(Violation::Magic));
}

#[test]
fn on_a_thin_link_a_write_of_a_few_packets_waits_for_the_budget() {
    for is_thin in [true, false] {
        let mut outbox = Outbox::default();
        outbox.is_thin = is_thin;
        outbox.push(Lane::Commit, Kind::Reply { id: 0 }, encode(&vec![0u8; 8000]), 0);
        assert_eq!(!outbox.has_unpaced(), is_thin);
    }
}
