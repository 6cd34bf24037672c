"""Runs seeded feeds through two builds, and holds each result against the other build's and against a model."""
