//! Whatever a peer sends, a link handles it or reports a violation. It never panics.

use proptest::prelude::*;

use super::*;
use crate::command::Handler;
use crate::dispatch::Dispatcher;
use crate::frame::{Hello, Report};

/// Feeds `input` in pieces of `step` bytes to a link that has a call and a stream open, turning the
/// rest of the machinery after each. Returns the notifications that it delivered.
fn feed(input: &[u8], step: usize) -> Result<Vec<Vec<u8>>, Violation> {
    let (commands, _queue) = mpsc::unbounded_channel();
    let mut shared = Shared::new(commands.clone());
    let (delivered, bodies) = std::sync::mpsc::channel();
    let mut dispatcher = Dispatcher::new(tokio::sync::broadcast::Sender::new(1), mpsc::unbounded_channel().1);
    let handlers = [
        (0, Handler::Call(Box::new(move |_, body, _| delivered.send(body.to_vec()).unwrap()))),
        (1, Handler::Stream(Box::new(|_, _, _, _| {}))),
    ];
    shared.batch.arrivals.extend(handlers.map(|(method, handler)| Arrival::Serve { method, handler }));
    let mut link = Link::new(NodeId(2), 1, commands.clone());
    link.connected(false);
    link.call(Lane::Commit, 0, vec![0; 100_000], Some(Waiter::Callback(Box::new(|_| {}))), 0);
    let (ends, _sender, _receiver) = Ends::new(&commands, NodeId(2), 0);
    link.open(Lane::Exchange, 1, Vec::new(), ends, 0);
    link.stream_command(0, StreamCommand::Send(vec![0; 100_000].into()), &mut shared);

    let mut unread = Vec::new();
    for piece in input.chunks(step) {
        shared.now += 700;
        unread.extend_from_slice(piece);
        let mut rest = &unread[..];
        link.receive(&mut rest, &mut shared)?;
        unread = rest.to_vec();
        dispatcher.dispatch(&mut shared.batch);
        link.account(&mut shared);
        while let Some((_, allowed)) = shared.budgets[0].outbound.allot(shared.now) {
            link.state.pacing.permitted = allowed;
        }
        while shared.budgets[0].inbound.allot(shared.now).is_some() {}
        link.transmit(&mut Vec::new(), shared.now);
    }
    link.fail(NetError::Broken, &mut shared);
    Ok(bodies.try_iter().collect())
}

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
        (0..4usize, kind, any::<bool>(), prop_oneof![5 => 0..3u32, 1 => any::<u32>()])
            .prop_map(|(lane, kind, paced, rest)| Header::Piece { lane: Lane::ALL[lane], kind, paced, rest }),
        (0..4u64, any::<u32>()).prop_map(|(key, bytes)| Header::Credit { key, bytes }),
        ([number(), number(), number(), number(), number()], any::<[bool; 3]>()).prop_map(
            |(numbers, flags)| {
                let ([wanted, granted, received, stamp, lag], [urgent, ping, lags]) = (numbers, flags);
                Header::Report(Report {
                    wanted,
                    urgent,
                    granted,
                    received,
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
fn a_greeting_of_another_version_or_program_is_refused_by_name() {
    let hello =
        Hello { from: NodeId(u16::MAX), to: NodeId(u16::MAX), boot: u64::MAX, dials: u64::MAX, busy: true };
    let mut bytes = hello.encode();
    assert_eq!(Hello::decode(&bytes), Ok(hello));
    bytes[4] = 9;
    assert_eq!(Hello::decode(&bytes), Err(Violation::Version(9)));
    assert_eq!(Hello::decode(&[b'G'; Hello::BYTES]), Err(Violation::Magic));
}
