"""SQLAlchemy: the ORM, and reflection that finds what it finds on PostgreSQL."""

import datetime as dt
from decimal import Decimal

import pytest
import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import JSONB, insert
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    pass


class Customer(Base):
    __tablename__ = "orm_customers"
    id: Mapped[int] = mapped_column(sa.Identity(start=10), primary_key=True)
    name: Mapped[str] = mapped_column(sa.String(40), unique=True)


class Order(Base):
    __tablename__ = "orm_orders"
    __table_args__ = (
        sa.CheckConstraint("customer > 0", name="known"),
        sa.Index("orm_by_customer", "customer", "placed"),
    )
    id: Mapped[int] = mapped_column(primary_key=True)
    customer: Mapped[int]
    total: Mapped[Decimal] = mapped_column(sa.Numeric(10, 2))
    placed: Mapped[dt.datetime] = mapped_column(sa.DateTime(timezone=True), server_default=sa.func.now())
    details: Mapped[dict | None] = mapped_column(JSONB)


def engine_for(url):
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), pool_pre_ping=True)
    Base.metadata.drop_all(engine)
    Base.metadata.create_all(engine)
    return engine


def test_the_orm(url):
    engine = engine_for(url)
    with Session(engine) as session, Session(engine) as rival:
        ann, bob = Customer(name="Ann"), Customer(name="Bob")
        session.add_all([ann, bob])
        session.flush()
        assert (ann.id, bob.id) == (10, 11)
        session.add_all(Order(customer=10 + n % 2, total=Decimal(n) / 4, details={"n": n}) for n in range(6))
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(Customer(name="Ann"))
        session.execute(insert(Customer).values(name="Bob").on_conflict_do_nothing(index_elements=["name"]))
        session.commit()

        joined = sa.select(Order).join(Customer, Customer.id == Order.customer).where(Customer.name == "Ann")
        next_job = joined.order_by(Order.id).limit(1).with_for_update(of=Order, skip_locked=True)
        first, second = session.scalars(next_job).one(), rival.scalars(next_job).one()
        assert (first.details, second.details) == ({"n": 0}, {"n": 2})
        first.total += 10
        rival.delete(second)
        session.commit()
        rival.commit()

        totals = sa.select(Customer.name, sa.func.sum(Order.total)).join(Order, Customer.id == Order.customer)
        totals = totals.where(Order.details["n"].as_integer() < 5).group_by(Customer.name).order_by(Customer.name)
        assert session.execute(totals).all() == [("Ann", Decimal("11.00")), ("Bob", Decimal("1.00"))]
    engine.dispose()


def test_reflection_matches_postgresql(url, postgres_url):
    def reflected(url):
        engine = engine_for(url)
        inspector = sa.inspect(engine)
        aspects = "columns pk_constraint foreign_keys indexes unique_constraints check_constraints table_comment"
        found = {
            (table, aspect): repr(getattr(inspector, f"get_{aspect}")(table))
            for table in Base.metadata.tables
            for aspect in aspects.split()
        }
        sa.MetaData().reflect(engine, only=list(Base.metadata.tables))
        assert "orm_orders" in inspector.get_table_names() and "orm_orders_id_seq" in inspector.get_sequence_names()
        engine.dispose()
        return found

    assert reflected(url) == reflected(postgres_url)
