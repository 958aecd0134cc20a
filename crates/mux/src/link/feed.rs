//! Drives a link with bytes that may mean anything, for tests and fuzzing.

use super::*;

/// Feeds `input` in pieces of `step` bytes to a link that has a call and a stream open, turning the
/// rest of the machinery after each. Returns the notifications that it delivered.
pub fn feed(input: &[u8], step: usize) -> Result<Vec<Vec<u8>>, String> {
    let (commands, _queue) = Commands::new();
    let mut shared = Shared::new(commands.clone());
    let (delivered, bodies) = std::sync::mpsc::channel();
    shared.handlers.insert(
        0,
        Handler::Call {
            handler: Box::new(move |_, body, _| delivered.send(body.to_vec()).unwrap()),
            make_room: |_| None,
            is_open_to_barred: |_, _| false,
        },
    );
    shared.handlers.insert(1, Handler::Stream(Box::new(|_, _, _, _| {})));
    let mut link = Link::new(NodeId(2), 1, commands.clone());
    link.connected(false);
    link.call(Lane::Commit, 0, vec![0; 100_000].into(), Some(Waiter::Callback(Box::new(|_| {}))), false, 0);
    let (ends, _sender, _receiver) = Ends::new(&commands, NodeId(2), 0);
    link.open(Lane::Exchange, 1, Encoded::new(), ends, 0);
    link.stream_command(0, StreamCommand::Send(vec![0; 100_000].into()), &mut shared);

    let mut unread = Vec::new();
    for piece in input.chunks(step) {
        shared.now += 700;
        unread.extend_from_slice(piece);
        let mut rest = &unread[..];
        link.receive(&mut rest, &mut shared).map_err(|violation| violation.to_string())?;
        unread = rest.to_vec();
        link.account(&mut shared);
        while let Some(share) = shared.budgets[0].outbound.allot(shared.now) {
            link.state.pacing.permit(share);
        }
        while shared.budgets[0].inbound.allot(shared.now).is_some() {}
        link.transmit(&mut Vec::new(), shared.now);
    }
    link.fail(NetError::Broken, &mut shared);
    Ok(bodies.try_iter().collect())
}
