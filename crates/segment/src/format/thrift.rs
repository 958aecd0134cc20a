//! As much of Thrift's compact protocol as Parquet's headers and footer need.

const TRUE: u8 = 1;
const FALSE: u8 = 2;
const I32: u8 = 5;
const I64: u8 = 6;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

pub fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn put_zigzag(out: &mut Vec<u8>, number: i64) {
    put_varint(out, (number << 1 ^ number >> 63) as u64);
}

#[inline]
pub fn take_varint(input: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    while let Some(&byte) = input.split_off_first() {
        number |= u64::from(byte & 0x7f) << shift;
        shift += 7;
        if byte < 0x80 {
            break;
        }
    }
    number
}

#[inline]
pub fn take_zigzag(input: &mut &[u8]) -> i64 {
    let number = take_varint(input);
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// Reads a field that is known to be a number.
#[inline]
pub fn take_number(input: &mut &[u8]) -> usize {
    *input = &input[1..];
    take_zigzag(input) as usize
}

/// Reads a field that is known to be a flag.
pub fn take_flag(input: &mut &[u8]) -> bool {
    input.split_off_first().is_some_and(|field| field & 0xf == TRUE)
}

/// Writes one struct's fields, which must come in rising order.
pub struct Fields<'a> {
    out: &'a mut Vec<u8>,
    last: u8,
}

pub fn put_struct(out: &mut Vec<u8>, write: impl FnOnce(&mut Fields)) {
    write(&mut Fields { out, last: 0 });
    out.push(0);
}

impl Fields<'_> {
    fn start(&mut self, id: u8, kind: u8) -> &mut Vec<u8> {
        self.out.push((id - self.last) << 4 | kind);
        self.last = id;
        self.out
    }

    fn start_list(&mut self, id: u8, kind: u8, len: usize) -> &mut Vec<u8> {
        let out = self.start(id, LIST);
        out.push((len.min(15) as u8) << 4 | kind);
        if len >= 15 {
            put_varint(out, len as u64);
        }
        out
    }

    pub fn flag(&mut self, id: u8, flag: bool) {
        self.start(id, if flag { TRUE } else { FALSE });
    }

    pub fn i32(&mut self, id: u8, number: usize) {
        put_zigzag(self.start(id, I32), number as i64);
    }

    pub fn i64(&mut self, id: u8, number: usize) {
        put_zigzag(self.start(id, I64), number as i64);
    }

    pub fn text(&mut self, id: u8, text: &str) {
        put_text(self.start(id, BINARY), text);
    }

    pub fn nested(&mut self, id: u8, write: impl FnOnce(&mut Fields)) {
        put_struct(self.start(id, STRUCT), write);
    }

    pub fn i32_list(&mut self, id: u8, numbers: &[usize]) {
        let out = self.start_list(id, I32, numbers.len());
        numbers.iter().for_each(|&number| put_zigzag(out, number as i64));
    }

    pub fn list_of_one_text(&mut self, id: u8, text: &str) {
        put_text(self.start_list(id, BINARY, 1), text);
    }

    /// `write` is given each struct's position.
    pub fn struct_list(&mut self, id: u8, len: usize, write: impl Fn(&mut Fields, usize)) {
        let out = self.start_list(id, STRUCT, len);
        (0..len).for_each(|position| put_struct(out, |fields| write(fields, position)));
    }
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    put_varint(out, text.len() as u64);
    out.extend_from_slice(text.as_bytes());
}
