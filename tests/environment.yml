# Python tools and current S3 clients. scripts/test installs them in build/python.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - awscli=2
  - boto3>=1.36
  - boto3-stubs
  - mypy=1.20
  - mypy-boto3-s3
  - pyarrow
  - pytest=9
  - pytest-timeout
  - pytest-xdist
  - rclone
  - requests
  - ruff=0.16
  - s3fs>=2026  # Otherwise the solver prefers the newest boto3 and takes s3fs 0.4.
  - s5cmd
  - selenium
