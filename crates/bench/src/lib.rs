//! Load generators and their answer checkers.
