# Python tools and current S3 clients. scripts/test installs them in build/python.
# The four AWS clients constrain each other. Without their exact versions the solver takes five minutes.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - awscli=2.34.24
  - boto3=1.43.65
  - boto3-stubs
  - mypy=1.20
  - mypy-boto3-s3
  - pyarrow=24.0.0
  - pytest=9
  - pytest-timeout
  - pytest-xdist
  - rclone
  - requests
  - ruff=0.16
  - s3fs=2026.9.0
  - s5cmd
  - selenium
