# Publishes an archive and a wheel for each platform when a version is tagged. Each holds both Lambda workers.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

env:
  RUSTUP_TOOLCHAIN: "1.95.0"

jobs:
  worker:
    strategy:
      matrix:
        runner: [ubuntu-24.04, ubuntu-24.04-arm]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v5
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal
      - run: scripts/release worker
      - name: Check that the tag is the version
        run: grep -qaF "skysort-worker-version:${GITHUB_REF_NAME#v};" dist/workers/*
      - uses: actions/upload-artifact@v4
        with:
          name: worker-${{ matrix.runner }}
          path: dist/workers/

  archive:
    needs: worker
    strategy:
      matrix:
        # The older Ubuntu, because the CLI links to the system's glibc.
        runner: [ubuntu-22.04, ubuntu-22.04-arm, macos-15, macos-15-intel]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v5
      - uses: actions/download-artifact@v5
        with:
          pattern: worker-*
          merge-multiple: true
          path: dist/workers/
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal
      - run: scripts/release archive
      - name: Run the demo from the archive
        run: |
          tar -C "$RUNNER_TEMP" -xzf dist/*.tar.gz
          cd "$RUNNER_TEMP"/skysort-*/
          ./skysort demo
      - uses: actions/setup-python@v6
        with:
          python-version: "3.10"
      - run: scripts/release wheel
      - name: Sort from the wheel, with the oldest Python that it allows
        run: |
          python3 -m pip install dist/*.whl
          cd "$RUNNER_TEMP"
          skysort gen raw --size 10MB
          python3 -c 'import skysort; assert skysort.sort("raw", "sorted").files()'
      - uses: actions/upload-artifact@v4
        with:
          name: archive-${{ matrix.runner }}
          path: |
            dist/*.tar.gz
            dist/*.whl

  publish:
    needs: archive
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v5
        with:
          pattern: archive-*
          merge-multiple: true
      - run: sha256sum -- *.tar.gz *.whl > SHA256SUMS
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --generate-notes -- *.tar.gz *.whl SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}
