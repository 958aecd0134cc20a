//! What a client sends gives the same frames however it is cut, and each is a message or an error.

#![no_main]

use lg_wire::{Message, Reader};

fn frames(input: &[u8], step: usize) -> Vec<Vec<u8>> {
    let (mut reader, mut frames) = (Reader::default(), Vec::new());
    for piece in input.chunks(step) {
        reader.feed(piece);
        loop {
            let at_once = reader.execution().map(|execution| execution.bind.parameter_count);
            let frame = match reader.frame() {
                Ok(Some(frame)) => frame,
                Ok(None) => break,
                Err(_) => return frames,
            };
            let parameters = match frame.parse() {
                Ok(Message::Bind(bind)) => Some(bind.parameters().count()),
                _ => None,
            };
            assert!(at_once.is_none() || at_once == parameters);
            frames.push([&[frame.tag], &frame.body[..]].concat());
        }
    }
    frames
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert_eq!(frames(input, 3), frames(input, usize::MAX));
});
